# For scripts that run several checks. A part that fails does not stop the others, so that one run
# reports every failure.

failed=()

part() {
    local began=$SECONDS
    echo "==> $*"
    "$@" || failed+=("$*")
    echo "==> $* took $((SECONDS - began)) s"
}

report_parts() {
    if ((${#failed[@]})); then
        printf 'FAILED: %s\n' "${failed[@]}" >&2
        exit 1
    fi
    echo "All passed, in $SECONDS s."
}
