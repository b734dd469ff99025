from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STATUS_UNKNOWN: _ClassVar[Status]
    STATUS_SAVED: _ClassVar[Status]
    STATUS_COMMITTED: _ClassVar[Status]
    STATUS_ABORTED: _ClassVar[Status]
    STATUS_REFUSED: _ClassVar[Status]
STATUS_UNKNOWN: Status
STATUS_SAVED: Status
STATUS_COMMITTED: Status
STATUS_ABORTED: Status
STATUS_REFUSED: Status

class Requests(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class Answers(_message.Message):
    __slots__ = ("answers", "history")
    ANSWERS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    answers: _containers.RepeatedCompositeFieldContainer[Answer]
    history: str
    def __init__(self, answers: _Optional[_Iterable[_Union[Answer, _Mapping]]] = ..., history: _Optional[str] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("sequence", "id", "saved_only", "timeout_ms", "id_is_random", "sent_after_ms", "attempt", "read", "update", "call", "deploy", "list_modules", "look_up", "roll_back", "disable", "enable", "import_receipt")
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SAVED_ONLY_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    ID_IS_RANDOM_FIELD_NUMBER: _ClassVar[int]
    SENT_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    CALL_FIELD_NUMBER: _ClassVar[int]
    DEPLOY_FIELD_NUMBER: _ClassVar[int]
    LIST_MODULES_FIELD_NUMBER: _ClassVar[int]
    LOOK_UP_FIELD_NUMBER: _ClassVar[int]
    ROLL_BACK_FIELD_NUMBER: _ClassVar[int]
    DISABLE_FIELD_NUMBER: _ClassVar[int]
    ENABLE_FIELD_NUMBER: _ClassVar[int]
    IMPORT_RECEIPT_FIELD_NUMBER: _ClassVar[int]
    sequence: int
    id: bytes
    saved_only: bool
    timeout_ms: int
    id_is_random: bool
    sent_after_ms: int
    attempt: bytes
    read: Read
    update: Update
    call: Call
    deploy: Deploy
    list_modules: ListModules
    look_up: LookUp
    roll_back: RollBack
    disable: ProcedureSwitch
    enable: ProcedureSwitch
    import_receipt: ImportReceipt
    def __init__(self, sequence: _Optional[int] = ..., id: _Optional[bytes] = ..., saved_only: _Optional[bool] = ..., timeout_ms: _Optional[int] = ..., id_is_random: _Optional[bool] = ..., sent_after_ms: _Optional[int] = ..., attempt: _Optional[bytes] = ..., read: _Optional[_Union[Read, _Mapping]] = ..., update: _Optional[_Union[Update, _Mapping]] = ..., call: _Optional[_Union[Call, _Mapping]] = ..., deploy: _Optional[_Union[Deploy, _Mapping]] = ..., list_modules: _Optional[_Union[ListModules, _Mapping]] = ..., look_up: _Optional[_Union[LookUp, _Mapping]] = ..., roll_back: _Optional[_Union[RollBack, _Mapping]] = ..., disable: _Optional[_Union[ProcedureSwitch, _Mapping]] = ..., enable: _Optional[_Union[ProcedureSwitch, _Mapping]] = ..., import_receipt: _Optional[_Union[ImportReceipt, _Mapping]] = ...) -> None: ...

class Read(_message.Message):
    __slots__ = ("keys", "prefixes", "ranges", "max_age_ms", "min_epoch")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_EPOCH_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    ranges: _containers.RepeatedCompositeFieldContainer[Range]
    max_age_ms: int
    min_epoch: int
    def __init__(self, keys: _Optional[_Iterable[bytes]] = ..., prefixes: _Optional[_Iterable[bytes]] = ..., ranges: _Optional[_Iterable[_Union[Range, _Mapping]]] = ..., max_age_ms: _Optional[int] = ..., min_epoch: _Optional[int] = ...) -> None: ...

class Range(_message.Message):
    __slots__ = ("prefix", "limit", "after", "reverse", "write")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    prefix: bytes
    limit: int
    after: bytes
    reverse: bool
    write: bool
    def __init__(self, prefix: _Optional[bytes] = ..., limit: _Optional[int] = ..., after: _Optional[bytes] = ..., reverse: _Optional[bool] = ..., write: _Optional[bool] = ...) -> None: ...

class Update(_message.Message):
    __slots__ = ("checks", "mutations")
    CHECKS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    checks: _containers.RepeatedCompositeFieldContainer[Check]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    def __init__(self, checks: _Optional[_Iterable[_Union[Check, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("key", "exists", "equals", "at_least", "at_most")
    KEY_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    EQUALS_FIELD_NUMBER: _ClassVar[int]
    AT_LEAST_FIELD_NUMBER: _ClassVar[int]
    AT_MOST_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    exists: bool
    equals: bytes
    at_least: int
    at_most: int
    def __init__(self, key: _Optional[bytes] = ..., exists: _Optional[bool] = ..., equals: _Optional[bytes] = ..., at_least: _Optional[int] = ..., at_most: _Optional[int] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ("key", "put", "delete", "add", "deposit", "delete_first")
    KEY_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    DEPOSIT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIRST_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    put: bytes
    delete: bool
    add: int
    deposit: int
    delete_first: int
    def __init__(self, key: _Optional[bytes] = ..., put: _Optional[bytes] = ..., delete: _Optional[bool] = ..., add: _Optional[int] = ..., deposit: _Optional[int] = ..., delete_first: _Optional[int] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("procedure", "args", "reads", "writes", "read_prefixes", "write_prefixes", "discover", "deposits", "ranges")
    PROCEDURE_FIELD_NUMBER: _ClassVar[int]
    ARGS_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    READ_PREFIXES_FIELD_NUMBER: _ClassVar[int]
    WRITE_PREFIXES_FIELD_NUMBER: _ClassVar[int]
    DISCOVER_FIELD_NUMBER: _ClassVar[int]
    DEPOSITS_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    procedure: str
    args: _containers.RepeatedScalarFieldContainer[bytes]
    reads: _containers.RepeatedScalarFieldContainer[bytes]
    writes: _containers.RepeatedScalarFieldContainer[bytes]
    read_prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    write_prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    discover: bool
    deposits: _containers.RepeatedScalarFieldContainer[bytes]
    ranges: _containers.RepeatedCompositeFieldContainer[Range]
    def __init__(self, procedure: _Optional[str] = ..., args: _Optional[_Iterable[bytes]] = ..., reads: _Optional[_Iterable[bytes]] = ..., writes: _Optional[_Iterable[bytes]] = ..., read_prefixes: _Optional[_Iterable[bytes]] = ..., write_prefixes: _Optional[_Iterable[bytes]] = ..., discover: _Optional[bool] = ..., deposits: _Optional[_Iterable[bytes]] = ..., ranges: _Optional[_Iterable[_Union[Range, _Mapping]]] = ...) -> None: ...

class Deploy(_message.Message):
    __slots__ = ("name", "code", "version")
    NAME_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    name: str
    code: bytes
    version: int
    def __init__(self, name: _Optional[str] = ..., code: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class RollBack(_message.Message):
    __slots__ = ("name", "to", "version")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TO_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    name: str
    to: int
    version: int
    def __init__(self, name: _Optional[str] = ..., to: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class ProcedureSwitch(_message.Message):
    __slots__ = ("procedure", "version")
    PROCEDURE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    procedure: str
    version: int
    def __init__(self, procedure: _Optional[str] = ..., version: _Optional[int] = ...) -> None: ...

class ListModules(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class LookUp(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ImportReceipt(_message.Message):
    __slots__ = ("receipt",)
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    receipt: bytes
    def __init__(self, receipt: _Optional[bytes] = ...) -> None: ...

class Position(_message.Message):
    __slots__ = ("epoch", "index")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    index: int
    def __init__(self, epoch: _Optional[int] = ..., index: _Optional[int] = ...) -> None: ...

class Answer(_message.Message):
    __slots__ = ("sequence", "status", "position", "reason", "result", "rows", "modules", "found", "leader_zone", "log_time_ms", "history", "age_ms", "slow_down")
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    MODULES_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    LEADER_ZONE_FIELD_NUMBER: _ClassVar[int]
    LOG_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    SLOW_DOWN_FIELD_NUMBER: _ClassVar[int]
    sequence: int
    status: Status
    position: Position
    reason: Reason
    result: bytes
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    modules: _containers.RepeatedCompositeFieldContainer[Module]
    found: Answer
    leader_zone: int
    log_time_ms: int
    history: str
    age_ms: int
    slow_down: bool
    def __init__(self, sequence: _Optional[int] = ..., status: _Optional[_Union[Status, str]] = ..., position: _Optional[_Union[Position, _Mapping]] = ..., reason: _Optional[_Union[Reason, _Mapping]] = ..., result: _Optional[bytes] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., modules: _Optional[_Iterable[_Union[Module, _Mapping]]] = ..., found: _Optional[_Union[Answer, _Mapping]] = ..., leader_zone: _Optional[int] = ..., log_time_ms: _Optional[int] = ..., history: _Optional[str] = ..., age_ms: _Optional[int] = ..., slow_down: _Optional[bool] = ...) -> None: ...

class Reason(_message.Message):
    __slots__ = ("code", "message", "retryable", "retry_after_ms", "partition")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    retryable: bool
    retry_after_ms: int
    partition: int
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., retryable: _Optional[bool] = ..., retry_after_ms: _Optional[int] = ..., partition: _Optional[int] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class Module(_message.Message):
    __slots__ = ("name", "version", "digest", "deployed", "size_bytes", "origin", "disabled", "restorable")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    DEPLOYED_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    DISABLED_FIELD_NUMBER: _ClassVar[int]
    RESTORABLE_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    digest: str
    deployed: Position
    size_bytes: int
    origin: int
    disabled: _containers.RepeatedScalarFieldContainer[str]
    restorable: _containers.RepeatedCompositeFieldContainer[EarlierCode]
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., digest: _Optional[str] = ..., deployed: _Optional[_Union[Position, _Mapping]] = ..., size_bytes: _Optional[int] = ..., origin: _Optional[int] = ..., disabled: _Optional[_Iterable[str]] = ..., restorable: _Optional[_Iterable[_Union[EarlierCode, _Mapping]]] = ...) -> None: ...

class EarlierCode(_message.Message):
    __slots__ = ("version", "digest", "size_bytes")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    version: int
    digest: str
    size_bytes: int
    def __init__(self, version: _Optional[int] = ..., digest: _Optional[str] = ..., size_bytes: _Optional[int] = ...) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Cluster(_message.Message):
    __slots__ = ("id", "partitions", "lanes", "nodes", "request_ttl_s", "log_time_ms", "slot_owners", "shape_version", "identity", "history", "founding", "bounded_reads")
    ID_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    LANES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TTL_S_FIELD_NUMBER: _ClassVar[int]
    LOG_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SLOT_OWNERS_FIELD_NUMBER: _ClassVar[int]
    SHAPE_VERSION_FIELD_NUMBER: _ClassVar[int]
    IDENTITY_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    FOUNDING_FIELD_NUMBER: _ClassVar[int]
    BOUNDED_READS_FIELD_NUMBER: _ClassVar[int]
    id: str
    partitions: int
    lanes: int
    nodes: _containers.RepeatedCompositeFieldContainer[Node]
    request_ttl_s: int
    log_time_ms: int
    slot_owners: _containers.RepeatedScalarFieldContainer[int]
    shape_version: int
    identity: str
    history: str
    founding: str
    bounded_reads: bool
    def __init__(self, id: _Optional[str] = ..., partitions: _Optional[int] = ..., lanes: _Optional[int] = ..., nodes: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., request_ttl_s: _Optional[int] = ..., log_time_ms: _Optional[int] = ..., slot_owners: _Optional[_Iterable[int]] = ..., shape_version: _Optional[int] = ..., identity: _Optional[str] = ..., history: _Optional[str] = ..., founding: _Optional[str] = ..., bounded_reads: _Optional[bool] = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ("name", "address", "lane", "partition", "zone", "replacements")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    LANE_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    REPLACEMENTS_FIELD_NUMBER: _ClassVar[int]
    name: str
    address: str
    lane: int
    partition: int
    zone: int
    replacements: int
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., lane: _Optional[int] = ..., partition: _Optional[int] = ..., zone: _Optional[int] = ..., replacements: _Optional[int] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ("time_only", "with_history")
    TIME_ONLY_FIELD_NUMBER: _ClassVar[int]
    WITH_HISTORY_FIELD_NUMBER: _ClassVar[int]
    time_only: bool
    with_history: bool
    def __init__(self, time_only: _Optional[bool] = ..., with_history: _Optional[bool] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("node", "pid", "serving", "lane_leader", "epoch_leader", "epoch", "durable_epoch", "cpu_seconds", "resident_bytes", "notes", "counters", "lane_voter", "epoch_voter", "lag_epochs", "load", "busiest_keys", "replacements", "stage_times", "contended_sets", "log_time_ms", "ticket", "build", "format", "newest_format", "oldest_stored_format", "shape_version", "history", "moves", "retired_registrars", "joining_nodes", "founding", "mark")
    class CountersEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NODE_FIELD_NUMBER: _ClassVar[int]
    PID_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    LANE_LEADER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_LEADER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    DURABLE_EPOCH_FIELD_NUMBER: _ClassVar[int]
    CPU_SECONDS_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_BYTES_FIELD_NUMBER: _ClassVar[int]
    NOTES_FIELD_NUMBER: _ClassVar[int]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    LANE_VOTER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_VOTER_FIELD_NUMBER: _ClassVar[int]
    LAG_EPOCHS_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    BUSIEST_KEYS_FIELD_NUMBER: _ClassVar[int]
    REPLACEMENTS_FIELD_NUMBER: _ClassVar[int]
    STAGE_TIMES_FIELD_NUMBER: _ClassVar[int]
    CONTENDED_SETS_FIELD_NUMBER: _ClassVar[int]
    LOG_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    BUILD_FIELD_NUMBER: _ClassVar[int]
    FORMAT_FIELD_NUMBER: _ClassVar[int]
    NEWEST_FORMAT_FIELD_NUMBER: _ClassVar[int]
    OLDEST_STORED_FORMAT_FIELD_NUMBER: _ClassVar[int]
    SHAPE_VERSION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    RETIRED_REGISTRARS_FIELD_NUMBER: _ClassVar[int]
    JOINING_NODES_FIELD_NUMBER: _ClassVar[int]
    FOUNDING_FIELD_NUMBER: _ClassVar[int]
    MARK_FIELD_NUMBER: _ClassVar[int]
    node: Node
    pid: int
    serving: bool
    lane_leader: bool
    epoch_leader: bool
    epoch: int
    durable_epoch: int
    cpu_seconds: float
    resident_bytes: int
    notes: _containers.RepeatedScalarFieldContainer[str]
    counters: _containers.ScalarMap[str, int]
    lane_voter: bool
    epoch_voter: bool
    lag_epochs: int
    load: Load
    busiest_keys: _containers.RepeatedCompositeFieldContainer[BusyKey]
    replacements: int
    stage_times: StageTimes
    contended_sets: _containers.RepeatedCompositeFieldContainer[ContendedSet]
    log_time_ms: int
    ticket: int
    build: str
    format: int
    newest_format: int
    oldest_stored_format: int
    shape_version: int
    history: _containers.RepeatedCompositeFieldContainer[PastLoad]
    moves: _containers.RepeatedCompositeFieldContainer[SlotMove]
    retired_registrars: _containers.RepeatedCompositeFieldContainer[Node]
    joining_nodes: _containers.RepeatedCompositeFieldContainer[Node]
    founding: str
    mark: str
    def __init__(self, node: _Optional[_Union[Node, _Mapping]] = ..., pid: _Optional[int] = ..., serving: _Optional[bool] = ..., lane_leader: _Optional[bool] = ..., epoch_leader: _Optional[bool] = ..., epoch: _Optional[int] = ..., durable_epoch: _Optional[int] = ..., cpu_seconds: _Optional[float] = ..., resident_bytes: _Optional[int] = ..., notes: _Optional[_Iterable[str]] = ..., counters: _Optional[_Mapping[str, int]] = ..., lane_voter: _Optional[bool] = ..., epoch_voter: _Optional[bool] = ..., lag_epochs: _Optional[int] = ..., load: _Optional[_Union[Load, _Mapping]] = ..., busiest_keys: _Optional[_Iterable[_Union[BusyKey, _Mapping]]] = ..., replacements: _Optional[int] = ..., stage_times: _Optional[_Union[StageTimes, _Mapping]] = ..., contended_sets: _Optional[_Iterable[_Union[ContendedSet, _Mapping]]] = ..., log_time_ms: _Optional[int] = ..., ticket: _Optional[int] = ..., build: _Optional[str] = ..., format: _Optional[int] = ..., newest_format: _Optional[int] = ..., oldest_stored_format: _Optional[int] = ..., shape_version: _Optional[int] = ..., history: _Optional[_Iterable[_Union[PastLoad, _Mapping]]] = ..., moves: _Optional[_Iterable[_Union[SlotMove, _Mapping]]] = ..., retired_registrars: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., joining_nodes: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., founding: _Optional[str] = ..., mark: _Optional[str] = ...) -> None: ...

class StageTimes(_message.Message):
    __slots__ = ("stages", "groups")
    STAGES_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    stages: _containers.RepeatedScalarFieldContainer[str]
    groups: _containers.RepeatedCompositeFieldContainer[StageGroup]
    def __init__(self, stages: _Optional[_Iterable[str]] = ..., groups: _Optional[_Iterable[_Union[StageGroup, _Mapping]]] = ...) -> None: ...

class StageGroup(_message.Message):
    __slots__ = ("up_to_us", "count", "stage_us")
    UP_TO_US_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    STAGE_US_FIELD_NUMBER: _ClassVar[int]
    up_to_us: int
    count: int
    stage_us: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, up_to_us: _Optional[int] = ..., count: _Optional[int] = ..., stage_us: _Optional[_Iterable[int]] = ...) -> None: ...

class Load(_message.Message):
    __slots__ = ("busy_share", "cpu_cores", "log_sync_ms", "per_second", "waits", "procedures")
    class PerSecondEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: float
        def __init__(self, key: _Optional[str] = ..., value: _Optional[float] = ...) -> None: ...
    BUSY_SHARE_FIELD_NUMBER: _ClassVar[int]
    CPU_CORES_FIELD_NUMBER: _ClassVar[int]
    LOG_SYNC_MS_FIELD_NUMBER: _ClassVar[int]
    PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    WAITS_FIELD_NUMBER: _ClassVar[int]
    PROCEDURES_FIELD_NUMBER: _ClassVar[int]
    busy_share: float
    cpu_cores: float
    log_sync_ms: float
    per_second: _containers.ScalarMap[str, float]
    waits: _containers.RepeatedCompositeFieldContainer[WaitRange]
    procedures: _containers.RepeatedCompositeFieldContainer[ProcedureLoad]
    def __init__(self, busy_share: _Optional[float] = ..., cpu_cores: _Optional[float] = ..., log_sync_ms: _Optional[float] = ..., per_second: _Optional[_Mapping[str, float]] = ..., waits: _Optional[_Iterable[_Union[WaitRange, _Mapping]]] = ..., procedures: _Optional[_Iterable[_Union[ProcedureLoad, _Mapping]]] = ...) -> None: ...

class ProcedureLoad(_message.Message):
    __slots__ = ("name", "committed", "aborted", "refused", "stale_runs")
    NAME_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    STALE_RUNS_FIELD_NUMBER: _ClassVar[int]
    name: str
    committed: int
    aborted: int
    refused: int
    stale_runs: int
    def __init__(self, name: _Optional[str] = ..., committed: _Optional[int] = ..., aborted: _Optional[int] = ..., refused: _Optional[int] = ..., stale_runs: _Optional[int] = ...) -> None: ...

class PastLoad(_message.Message):
    __slots__ = ("age_ms", "load")
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    age_ms: int
    load: Load
    def __init__(self, age_ms: _Optional[int] = ..., load: _Optional[_Union[Load, _Mapping]] = ...) -> None: ...

class SlotMove(_message.Message):
    __slots__ = ("source", "target", "slots", "phase")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    SLOTS_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    source: int
    target: int
    slots: int
    phase: str
    def __init__(self, source: _Optional[int] = ..., target: _Optional[int] = ..., slots: _Optional[int] = ..., phase: _Optional[str] = ...) -> None: ...

class WaitRange(_message.Message):
    __slots__ = ("above_ms", "up_to_ms", "count")
    ABOVE_MS_FIELD_NUMBER: _ClassVar[int]
    UP_TO_MS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    above_ms: int
    up_to_ms: int
    count: int
    def __init__(self, above_ms: _Optional[int] = ..., up_to_ms: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...

class BusyKey(_message.Message):
    __slots__ = ("key", "writes_per_second")
    KEY_FIELD_NUMBER: _ClassVar[int]
    WRITES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    writes_per_second: int
    def __init__(self, key: _Optional[bytes] = ..., writes_per_second: _Optional[int] = ...) -> None: ...

class ContendedSet(_message.Message):
    __slots__ = ("busiest_tag", "tags", "host", "writes_per_second", "bridges_per_second")
    BUSIEST_TAG_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    WRITES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    BRIDGES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    busiest_tag: bytes
    tags: int
    host: int
    writes_per_second: int
    bridges_per_second: int
    def __init__(self, busiest_tag: _Optional[bytes] = ..., tags: _Optional[int] = ..., host: _Optional[int] = ..., writes_per_second: _Optional[int] = ..., bridges_per_second: _Optional[int] = ...) -> None: ...

class HashRequest(_message.Message):
    __slots__ = ("epoch", "scrubbed_since")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SCRUBBED_SINCE_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    scrubbed_since: int
    def __init__(self, epoch: _Optional[int] = ..., scrubbed_since: _Optional[int] = ...) -> None: ...

class Hash(_message.Message):
    __slots__ = ("partition", "epoch", "hash", "rows_hash")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    HASH_FIELD_NUMBER: _ClassVar[int]
    ROWS_HASH_FIELD_NUMBER: _ClassVar[int]
    partition: int
    epoch: int
    hash: str
    rows_hash: str
    def __init__(self, partition: _Optional[int] = ..., epoch: _Optional[int] = ..., hash: _Optional[str] = ..., rows_hash: _Optional[str] = ...) -> None: ...
