from lockstep.v1 import lockstep_pb2 as _lockstep_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FeedRequest(_message.Message):
    __slots__ = ("cursor", "filter")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    filter: FeedFilter
    def __init__(self, cursor: _Optional[str] = ..., filter: _Optional[_Union[FeedFilter, _Mapping]] = ...) -> None: ...

class FeedFilter(_message.Message):
    __slots__ = ("prefixes", "procedures", "share", "shares")
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    PROCEDURES_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    SHARES_FIELD_NUMBER: _ClassVar[int]
    prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    procedures: _containers.RepeatedScalarFieldContainer[str]
    share: int
    shares: int
    def __init__(self, prefixes: _Optional[_Iterable[bytes]] = ..., procedures: _Optional[_Iterable[str]] = ..., share: _Optional[int] = ..., shares: _Optional[int] = ...) -> None: ...

class FeedPage(_message.Message):
    __slots__ = ("transactions", "cursor", "history")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[FeedTransaction]
    cursor: str
    history: str
    def __init__(self, transactions: _Optional[_Iterable[_Union[FeedTransaction, _Mapping]]] = ..., cursor: _Optional[str] = ..., history: _Optional[str] = ...) -> None: ...

class FeedTransaction(_message.Message):
    __slots__ = ("position", "id", "time_ms", "procedure", "module_version", "args", "result", "writes", "timer")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    PROCEDURE_FIELD_NUMBER: _ClassVar[int]
    MODULE_VERSION_FIELD_NUMBER: _ClassVar[int]
    ARGS_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    TIMER_FIELD_NUMBER: _ClassVar[int]
    position: _lockstep_pb2.Position
    id: bytes
    time_ms: int
    procedure: str
    module_version: int
    args: _containers.RepeatedScalarFieldContainer[bytes]
    result: bytes
    writes: _containers.RepeatedCompositeFieldContainer[FeedWrite]
    timer: bool
    def __init__(self, position: _Optional[_Union[_lockstep_pb2.Position, _Mapping]] = ..., id: _Optional[bytes] = ..., time_ms: _Optional[int] = ..., procedure: _Optional[str] = ..., module_version: _Optional[int] = ..., args: _Optional[_Iterable[bytes]] = ..., result: _Optional[bytes] = ..., writes: _Optional[_Iterable[_Union[FeedWrite, _Mapping]]] = ..., timer: _Optional[bool] = ...) -> None: ...

class FeedWrite(_message.Message):
    __slots__ = ("key", "before", "after", "deposit")
    KEY_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    DEPOSIT_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    before: bytes
    after: bytes
    deposit: str
    def __init__(self, key: _Optional[bytes] = ..., before: _Optional[bytes] = ..., after: _Optional[bytes] = ..., deposit: _Optional[str] = ...) -> None: ...

class PartitionFeedRequest(_message.Message):
    __slots__ = ("start", "end", "filter", "max_bytes", "may_exceed")
    START_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAY_EXCEED_FIELD_NUMBER: _ClassVar[int]
    start: _lockstep_pb2.Position
    end: _lockstep_pb2.Position
    filter: FeedFilter
    max_bytes: int
    may_exceed: bool
    def __init__(self, start: _Optional[_Union[_lockstep_pb2.Position, _Mapping]] = ..., end: _Optional[_Union[_lockstep_pb2.Position, _Mapping]] = ..., filter: _Optional[_Union[FeedFilter, _Mapping]] = ..., max_bytes: _Optional[int] = ..., may_exceed: _Optional[bool] = ...) -> None: ...

class PartitionFeedPage(_message.Message):
    __slots__ = ("items", "end", "history", "begins_later", "hosts", "known_epoch")
    class Item(_message.Message):
        __slots__ = ("position", "transaction")
        POSITION_FIELD_NUMBER: _ClassVar[int]
        TRANSACTION_FIELD_NUMBER: _ClassVar[int]
        position: _lockstep_pb2.Position
        transaction: bytes
        def __init__(self, position: _Optional[_Union[_lockstep_pb2.Position, _Mapping]] = ..., transaction: _Optional[bytes] = ...) -> None: ...
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    END_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    BEGINS_LATER_FIELD_NUMBER: _ClassVar[int]
    HOSTS_FIELD_NUMBER: _ClassVar[int]
    KNOWN_EPOCH_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[PartitionFeedPage.Item]
    end: _lockstep_pb2.Position
    history: str
    begins_later: bool
    hosts: int
    known_epoch: int
    def __init__(self, items: _Optional[_Iterable[_Union[PartitionFeedPage.Item, _Mapping]]] = ..., end: _Optional[_Union[_lockstep_pb2.Position, _Mapping]] = ..., history: _Optional[str] = ..., begins_later: _Optional[bool] = ..., hosts: _Optional[int] = ..., known_epoch: _Optional[int] = ...) -> None: ...

class TransactionRecord(_message.Message):
    __slots__ = ("transaction", "code")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    transaction: bytes
    code: bytes
    def __init__(self, transaction: _Optional[bytes] = ..., code: _Optional[bytes] = ...) -> None: ...
