#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "engine/tuning/costs.h"
#include "protocol/experts.h"

namespace moehub {

// Fits a server's time for a job to its reads and rows. Their ratio belongs to the processor and is learned
// slowly; the overall pace follows the last few jobs.
class CostMeter {
 public:
  void add_job(double reads, double rows, Micros took) {
    const double work = reads * rows_worth_a_read_ + rows;
    double ns = 1000.0 * std::max<Micros>(took, 1);
    if (jobs_ > 0) ns = std::min(ns, kMostBelievedRise * row_ns_ * work);
    jobs_ = std::min(jobs_ + 1, kRatioJobs);
    const auto follow = [&](double& mean, double value, double jobs) { mean += (value - mean) / jobs; };
    const double recent = std::min(jobs_, kPaceJobs);
    follow(reads_, reads, recent);
    follow(rows_, rows, recent);
    follow(ns_, ns, recent);
    follow(reads_reads_, reads * reads, jobs_);
    follow(reads_rows_, reads * rows, jobs_);
    follow(rows_rows_, rows * rows, jobs_);
    follow(reads_ns_, reads * ns, jobs_);
    follow(rows_ns_, rows * ns, jobs_);
    if (jobs_ >= 2 * kPaceJobs) fit_ratio();
    row_ns_ = ns_ / (reads_ * rows_worth_a_read_ + rows_);
  }

  // All 0 until the first job.
  ExpertCosts costs() const {
    const auto whole = [](double ns) { return static_cast<uint32_t>(std::min(ns, 1e9)); };
    return {whole(row_ns_ * rows_worth_a_read_), whole(row_ns_)};
  }

 private:
  static constexpr double kPaceJobs = 16;
  static constexpr double kRatioJobs = 1024;

  // By least squares, unless all jobs have been too much alike to tell.
  void fit_ratio() {
    if (reads_rows_ * reads_rows_ > 0.999 * reads_reads_ * rows_rows_) return;
    const double read = reads_ns_ * rows_rows_ - rows_ns_ * reads_rows_;
    const double row = rows_ns_ * reads_reads_ - reads_ns_ * reads_rows_;
    rows_worth_a_read_ = std::clamp(read / std::max(row, 1e-9), 1.0, 200.0);
  }

  double rows_worth_a_read_ = kFirstVisitsWorthARead;
  double row_ns_ = 0;
  double jobs_ = 0;
  // Moving means: of the last few jobs, and of products over many.
  double reads_ = 0, rows_ = 0, ns_ = 0;
  double reads_reads_ = 0, reads_rows_ = 0, rows_rows_ = 0, reads_ns_ = 0, rows_ns_ = 0;
};

}  // namespace moehub
