#pragma once

#include <string_view>

namespace moehub::deploy {

// All that `moehub deploy` ever runs on a host, as root. A verb and its arguments follow on the standard
// input, one a line, so no name or path is ever read as shell syntax.
//
// Before it changes /etc/moehub, it keeps a copy for each running process. What a process started with is
// therefore known on its host, and a deploy that was cut short leaves nothing to remember.
constexpr std::string_view kHostScript = R"sh(
set -eu
export PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin LC_ALL=C
umask 077
cd /
etc=/etc/moehub
kept=/run/moehub-deploy

next() { IFS= read -r "$1"; }
hash_of() { sha256sum < "$1" | cut -d' ' -f1; }
pid_of() { systemctl show --property=MainPID --value "$1"; }
as_moehub() { setpriv --reuid=moehub --regid=moehub --init-groups "$@"; }
list_units() {
  listed=$(systemctl list-units --all --plain --no-legend 'moehub@*.service' moehub-gateway.service)
  units=$(echo "$listed" | awk '{print $1}')
}

describe() {
  for file in "$1"/*; do
    [ ! -f "$file" ] || printf 'file %s %s\n' "$(hash_of "$file")" "${file##*/}"
  done
  [ ! -f "$1/cluster.toml" ] || awk '{print "toml " $0}' "$1/cluster.toml"
}

describe_model() {
  printf 'model %s\n' "$1"
  for part in config manifest; do
    [ ! -f "$1/$part.json" ] || awk -v part=$part '{print part " " $0}' < "$1/$part.json"
  done
  find -L "$1/" -maxdepth 1 -type f -name '*.safetensors' -printf 'weights %f\n'
}

survey() {
  echo
  echo "machine $(cat /proc/sys/kernel/random/boot_id) $(readlink /proc/1/ns/mnt)"
  if program=$(command -v moehub) && version=$(moehub --version); then
    echo "version ${version#moehub }"
    state=$(dpkg-query --show --showformat='${db:Status-Status}' moehub 2> /dev/null) || true
    [ "$state" != installed ] || echo "program $(hash_of "$program")"
  fi
  [ ! -e /etc/default/moehub-gateway ] || echo gateway-options
  [ ! -e $etc/gateways.txt ] && [ ! -e $etc/authority ] || echo original
  while next folder; do [ ! -e "$folder/manifest.json" ] || describe_model "$folder"; done
  describe $etc
  list_units
  for unit in $units; do
    pid=$(pid_of "$unit")
    [ "$pid" != 0 ] || systemctl is-enabled --quiet "$unit" || continue
    echo "unit ${unit%.service}"
    [ "$pid" != 0 ] || continue
    echo running
    case $(readlink "/proc/$pid/exe") in *' (deleted)')
      version=$(as_moehub /proc/self/fd/3 --version 3< "/proc/$pid/exe" < /dev/null)
      echo "replaced ${version#moehub }"
    esac
    if [ -d "$kept/$unit.$pid" ]; then describe "$kept/$unit.$pid"; else describe $etc; fi
  done
  echo end
}

keep_what_processes_started_with() {
  rm -rf "$kept/copying"
  list_units
  current=
  for unit in $units; do
    pid=$(pid_of "$unit")
    [ "$pid" != 0 ] || continue
    current="$current $kept/$unit.$pid "
    [ ! -d "$kept/$unit.$pid" ] || continue
    mkdir "$kept/copying"
    find -L $etc -maxdepth 1 -type f -exec cp -t "$kept/copying" {} +
    mv "$kept/copying" "$kept/$unit.$pid"
  done
  for copy in "$kept"/moehub*; do
    case $current in *" $copy "*) ;; *) rm -rf "$copy" ;; esac
  done
}

receive() {
  next size && next hash
  rm -f "$1"
  (set -C && head -c "$size" > "$1")
  [ "$(hash_of "$1")" = "$hash" ] || { rm -f "$1"; echo "a file did not arrive whole" >&2; exit 1; }
}

update() {
  mkdir -p $kept
  exec 9> "$kept/lock"
  flock 9
  keep_what_processes_started_with
  while next item; do
    case $item in
      package)
        receive "$kept/package.deb"
        export DEBIAN_FRONTEND=noninteractive
        said=$( (umask 022; dpkg --install "$kept/package.deb" ||
          apt-get install --yes --reinstall --allow-downgrades "$kept/package.deb") 2>&1 < /dev/null 9>&-) ||
          { echo "$said" >&2; exit 1; }
        rm "$kept/package.deb" ;;
      file)
        next name
        receive "$etc/.arriving"
        chown moehub:moehub "$etc/.arriving"
        sync "$etc/.arriving"
        mv -T "$etc/.arriving" "$etc/$name"
        sync $etc ;;
      model-file)
        # Nodes own these folders, so root writes nothing in them.
        next folder && next name
        receive "$kept/model-file"
        # An operator on this host must be able to read them too.
        umask 022
        [ -d "$folder" ] || as_moehub mkdir -p "$folder" 2> /dev/null ||
          (mkdir -p "${folder%/*}/" && mkdir "$folder" && chown -h moehub:moehub "$folder")
        [ -e "$folder/$name" ] || as_moehub sh -c 'cat > "$1" && sync "$1" && mv -T "$1" "$2"' - \
          "$folder/.arriving" "$folder/$name" < "$kept/model-file"
        umask 077
        rm "$kept/model-file" ;;
      remove)
        next name
        rm -f "$etc/$name" ;;
    esac
  done
}

list_jobs() { systemctl list-jobs --no-legend | tr -s ' ' | paste -sd ';'; }

# The job stays queued after the time is up.
run_job() {
  timeout "$wait" systemctl "$@" "$unit" || {
    [ $? != 124 ] || echo "systemd has not done it in $wait s, and has these jobs: $(list_jobs)" >&2
    exit 1
  }
}

next verb
case $verb in
  survey) survey ;;
  update) update ;;
  preflight)
    next name && next wait
    while next folder; do
      case $(realpath -m -- "$folder")/ in /tmp/* | /var/tmp/*)
        echo "the service has its own /tmp and /var/tmp, and would not see $folder" >&2 && exit 1
      esac
    done
    ulimit -n 131072 2> /dev/null || true
    as_moehub moehub preflight --config $etc/cluster.toml --name="$name" --wait "$wait" ;;
  start) next unit && next wait && systemctl enable --quiet "$unit" && run_job restart ;;
  halt) next unit && next wait && { systemctl kill --signal=INT "$unit" || true; } && run_job stop ;;
  disable) next unit && next wait && run_job disable --quiet --now ;;
  jobs) list_jobs ;;
  pid) next unit && echo && pid_of "$unit" ;;
  log) next unit && journalctl --quiet --output=cat --lines=10 --unit "$unit" ;;
esac
)sh";

}  // namespace moehub::deploy
