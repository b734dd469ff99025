from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Token(_message.Message):
    __slots__ = ("name", "role", "procedures", "read", "weight", "sent_after_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    PROCEDURES_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    SENT_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    role: str
    procedures: _containers.RepeatedScalarFieldContainer[str]
    read: bool
    weight: int
    sent_after_ms: int
    def __init__(self, name: _Optional[str] = ..., role: _Optional[str] = ..., procedures: _Optional[_Iterable[str]] = ..., read: _Optional[bool] = ..., weight: _Optional[int] = ..., sent_after_ms: _Optional[int] = ...) -> None: ...

class NewToken(_message.Message):
    __slots__ = ("secret", "version", "history")
    SECRET_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    secret: str
    version: int
    history: str
    def __init__(self, secret: _Optional[str] = ..., version: _Optional[int] = ..., history: _Optional[str] = ...) -> None: ...

class ListTokensRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class TokenList(_message.Message):
    __slots__ = ("tokens", "version", "history")
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    tokens: _containers.RepeatedCompositeFieldContainer[Token]
    version: int
    history: str
    def __init__(self, tokens: _Optional[_Iterable[_Union[Token, _Mapping]]] = ..., version: _Optional[int] = ..., history: _Optional[str] = ...) -> None: ...
