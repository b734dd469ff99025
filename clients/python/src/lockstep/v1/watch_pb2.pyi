from lockstep.v1 import lockstep_pb2 as _lockstep_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WatchRequests(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[WatchRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[WatchRequest, _Mapping]]] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ("id", "prefix", "cancel")
    ID_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    id: int
    prefix: bytes
    cancel: bool
    def __init__(self, id: _Optional[int] = ..., prefix: _Optional[bytes] = ..., cancel: _Optional[bool] = ...) -> None: ...

class WatchUpdates(_message.Message):
    __slots__ = ("updates", "history")
    UPDATES_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    updates: _containers.RepeatedCompositeFieldContainer[WatchUpdate]
    history: str
    def __init__(self, updates: _Optional[_Iterable[_Union[WatchUpdate, _Mapping]]] = ..., history: _Optional[str] = ...) -> None: ...

class WatchUpdate(_message.Message):
    __slots__ = ("ids", "epoch", "fresh", "stale", "ended", "rows", "deleted")
    IDS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FRESH_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    ENDED_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    DELETED_FIELD_NUMBER: _ClassVar[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    epoch: int
    fresh: bool
    stale: bool
    ended: _lockstep_pb2.Reason
    rows: _containers.RepeatedCompositeFieldContainer[_lockstep_pb2.Row]
    deleted: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, ids: _Optional[_Iterable[int]] = ..., epoch: _Optional[int] = ..., fresh: _Optional[bool] = ..., stale: _Optional[bool] = ..., ended: _Optional[_Union[_lockstep_pb2.Reason, _Mapping]] = ..., rows: _Optional[_Iterable[_Union[_lockstep_pb2.Row, _Mapping]]] = ..., deleted: _Optional[_Iterable[bytes]] = ...) -> None: ...
