#include "base/spawn.h"

#include <sys/wait.h>

#include <csignal>
#include <future>

#include <gmock/gmock.h>

#include "base/files.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

int status_of(pid_t pid) {
  int status = 0;
  EXPECT_EQ(waitpid(pid, &status, 0), pid);
  return status;
}

TEST(Spawn, BothOutputsAreAppendedToTheLog) {
  const TempDir dir;
  for (const auto lifetime : {ChildLifetime::kEndsWithCaller, ChildLifetime::kOwnSession}) {
    const auto pid = spawn_process({"/bin/sh", "-c", "echo out; echo err >&2"}, dir.path() / "log", lifetime);
    EXPECT_EQ(status_of(pid.value()), 0);
  }
  EXPECT_EQ(read_file(dir.path() / "log").value(), "out\nerr\nout\nerr\n");
}

TEST(Spawn, AMissingProgramIsNamed) {
  const TempDir dir;
  const auto pid = spawn_process({dir.path() / "absent"}, dir.path() / "log", ChildLifetime::kOwnSession);
  ASSERT_FALSE(pid);
  EXPECT_THAT(pid.error().message, testing::HasSubstr("absent: No such file"));
}

TEST(Spawn, ATiedChildEndsWithItsCaller) {
  const TempDir dir;
  auto caller = std::async(std::launch::async, [&] {
    return spawn_process({"/bin/sleep", "60"}, dir.path() / "log", ChildLifetime::kEndsWithCaller);
  });
  EXPECT_EQ(WTERMSIG(status_of(caller.get().value())), SIGKILL);
}

}  // namespace
}  // namespace moehub
