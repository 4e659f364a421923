"""Failures, sorted by what the caller does next."""

from ._model import RowId

# A receipt gives these answers. As refusals, they hold for every attempt at the write.
FROM_RECEIPT = {"no_such_row", "condition_failed", "row_deleted", "key_reused"}
PERMANENT = {
    "invalid",
    "too_large",
    "unauthenticated",
    "forbidden",
    "key_expired",
    "key_in_doubt",
    *FROM_RECEIPT,
}


class TidemarkError(Exception):
    """A call failed. After several attempts, this is why the last one did.

    `code` is the replica's, such as `"forbidden"`, or one of the client's own: `"unreachable"` if
    no connection was made, and `"unanswered"` if no answer of Tidemark's came back on it.
    """

    _meaning = "the call failed"

    def __init__(self, code: str, detail: str, replica: str) -> None:
        super().__init__(code, detail, replica)
        self.code = code
        self.detail = detail
        self.replica = replica

    @property
    def is_transient(self) -> bool:
        """Whether another replica, or a later moment, could do better."""
        return self.code not in PERMANENT

    def __str__(self) -> str:
        return f"{self._meaning}: {self.detail} ({self.code}, {self.replica})"


class ReadFailed(TidemarkError):
    """No replica answered a read or took a watch. Trying again is always safe."""

    _meaning = "the read failed"


class RowTooLarge(TidemarkError):
    """A scan met a row of more than 64 MiB. Read it with `fields`, and scan on after its key."""

    def __init__(self, row: RowId) -> None:
        super().__init__("too_large", f"the row {row.key!r} must be read in pages", "")
        self.args = (row,)
        self.row = row

    def __str__(self) -> str:
        return self.detail


class WriteRefused(TidemarkError):
    """No attempt at the write has taken effect or ever will.

    The client has sent it again for as long as that could help.
    """

    _meaning = "the write was refused and will never appear"


class NoSuchRow(WriteRefused):
    """A write with `if_exists` named a row that does not exist."""


class ConditionFailed(WriteRefused):
    """The condition `only_if[index]` was false in `tide`. The session's next read shows why."""

    def __init__(self, code: str, detail: str, replica: str, index: int, tide: int) -> None:
        super().__init__(code, detail, replica)
        self.args = (code, detail, replica, index, tide)
        self.index = index
        self.tide = tide


class RowDeleted(WriteRefused):
    """A row was deleted after the write was first sent. A new write would start a new row."""


class WriteUnknown(TidemarkError):
    """The write may appear, once, and no replica said whether it has.

    Sending the same write again with `idempotency_key` is safe, and can help if `is_transient`.
    """

    _meaning = "the write's outcome is unknown, and it may still appear, once"

    def __init__(self, code: str, detail: str, replica: str, idempotency_key: str) -> None:
        super().__init__(code, detail, replica)
        self.args = (code, detail, replica, idempotency_key)
        self.idempotency_key = idempotency_key


class KeyExpired(TidemarkError):
    """Do not send the write again: its dated key is older than the database remembers.

    Every further attempt is rejected. An earlier one may have been saved, and only the rows can
    tell. So this is neither a `WriteRefused` nor a `WriteUnknown`.
    """

    _meaning = "do not send this write again; read its rows to learn whether it was saved"
