# For scripts that run several checks, one after another or side by side. A part that fails does not
# stop the others, so that one run reports every failure.

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
parts=$(mktemp -d)
trap 'rm -rf "$parts"' EXIT

is_machine_small() { ((cores < 16)); }

# Cargo locks its build folder, so builds that run side by side need one each. Those that run one
# after another share one, and so their dependencies.
build_folder() {
    if is_machine_small; then echo target; else echo "target/$1"; fi
}

# The report repeats the end of a part that ran beside others, since a long log is often cut.
note_failure() {
    [[ -z ${part_output:-} ]] || tail -n 40 "$part_output" | cut -c 1-400 >>"$parts/failed"
    echo "FAILED: $1" | tee -a "$parts/failed"
}

part() {
    local began=$SECONDS
    echo "==> $*"
    "$@" || note_failure "$*"
    echo "==> $* took $((SECONDS - began)) s"
}

# Starts a part and goes on, unless the machine is too small for that. Its output comes in one piece
# when it has ended. `wait` waits for all such parts.
part_beside() {
    if is_machine_small; then
        part "$@"
        return
    fi
    local part_output
    part_output=$(mktemp "$parts/XXXXXX")
    (
        # The shell makes background jobs ignore Ctrl-C.
        trap - INT
        part "$@" >"$part_output" 2>&1
        cat "$part_output"
    ) &
}

report_parts() {
    wait
    if [[ -e $parts/failed ]]; then
        cat "$parts/failed" >&2
        exit 1
    fi
    echo "$0 passed, in $SECONDS s."
}
