// The requests and answers of docs/api.md, in their JSON form.

package history

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
)

type Kind string

const (
	Read        Kind = "read"
	Update      Kind = "update"
	Call        Kind = "call"
	Deploy      Kind = "deploy"
	RollBack    Kind = "roll_back"
	Disable     Kind = "disable"
	Enable      Kind = "enable"
	ListModules Kind = "list_modules"
	LookUp      Kind = "look_up"
)

// ChangesModule tells whether a request of this kind names a version to create. It takes no id.
func (k Kind) ChangesModule() bool {
	return k == Deploy || k == RollBack || k == Disable || k == Enable
}

type Request struct {
	Kind Kind `json:"kind"`
	Body
	// A deploy makes Version of Module a module whose procedure `stamp` returns Stamp. A listing
	// is judged by what it says of Module. A roll-back creates Version with the code of version To,
	// and a disable or an enable creates it with `stamp` switched off or on.
	Module  string `json:"module,omitempty"`
	Version int64  `json:"version,omitempty"`
	Stamp   int64  `json:"stamp,omitempty"`
	To      int64  `json:"to,omitempty"`
	// The time that a call saw, and what it rolled. No client knows these: the check `feed` fills them in.
	NowMs int64 `json:"-"`
	Roll  int64 `json:"-"`
}

// Body is what a POST carries.
type Body struct {
	ID           string     `json:"id,omitempty"`
	IDIsRandom   bool       `json:"id_is_random,omitempty"`
	SavedOnly    bool       `json:"saved_only,omitempty"`
	TimeoutMs    int        `json:"timeout_ms,omitempty"`
	Keys         []string   `json:"keys,omitempty"`
	Prefixes     []string   `json:"prefixes,omitempty"`
	Ranges       []Range    `json:"ranges,omitempty"`
	Checks       []Check    `json:"checks,omitempty"`
	Mutations    []Mutation `json:"mutations,omitempty"`
	Procedure    string     `json:"procedure,omitempty"`
	Args         []string   `json:"args,omitempty"`
	Reads        []string   `json:"reads,omitempty"`
	Writes       []string   `json:"writes,omitempty"`
	ReadPrefixes []string   `json:"read_prefixes,omitempty"`
	Deposits     []string   `json:"deposits,omitempty"`
	Discover     bool       `json:"discover,omitempty"`
}

// Discovers tells whether the request is a call that needs reconnaissance.
func (r Request) Discovers() bool {
	return r.Kind == Call && (r.Discover || len(r.Reads)+len(r.Writes)+len(r.ReadPrefixes)+len(r.Deposits) == 0)
}

type Range struct {
	Prefix  string `json:"prefix"`
	Limit   int    `json:"limit"`
	After   string `json:"after,omitempty"`
	Reverse bool   `json:"reverse,omitempty"`
}

type Check struct {
	Key     string  `json:"key"`
	Exists  *bool   `json:"exists,omitempty"`
	Equals  *string `json:"equals,omitempty"`
	AtLeast *int64  `json:"at_least,omitempty"`
	AtMost  *int64  `json:"at_most,omitempty"`
}

type Mutation struct {
	Key     string  `json:"key"`
	Put     *string `json:"put,omitempty"`
	Delete  bool    `json:"delete,omitempty"`
	Add     *int64  `json:"add,omitempty"`
	Deposit *int64  `json:"deposit,omitempty"`
	// With this, the key is a prefix.
	DeleteFirst int `json:"delete_first,omitempty"`
}

type Status string

const (
	Committed Status = "committed"
	Aborted   Status = "aborted"
	Saved     Status = "saved"
	Refused   Status = "refused"
	Unknown   Status = "unknown"
)

// IsOutcome tells whether the request ran, and the answer says how.
func (s Status) IsOutcome() bool { return s == Committed || s == Aborted }

// IsAck tells whether the answer promises that the request is durable and ordered.
func (s Status) IsAck() bool { return s == Saved || s.IsOutcome() }

type Answer struct {
	Status   Status    `json:"status"`
	Position *Position `json:"position,omitempty"`
	Reason   *Reason   `json:"reason,omitempty"`
	Result   string    `json:"result,omitempty"`
	Rows     []Row     `json:"rows,omitempty"`
	Modules  []Module  `json:"modules,omitempty"`
	Found    *Answer   `json:"found,omitempty"`
}

// Code is the reason's code, or empty.
func (a Answer) Code() string {
	if a.Reason == nil {
		return ""
	}
	return a.Reason.Code
}

// VersionOf is the version that the answer gives for a module, or 0.
func (a Answer) VersionOf(module string) int64 {
	for _, listed := range a.Modules {
		if listed.Name == module {
			return listed.Version
		}
	}
	return 0
}

type Position struct {
	Epoch uint64 `json:"epoch"`
	Index uint32 `json:"index"`
}

func (p Position) Before(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Index < other.Index
}

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Epoch, p.Index) }

type Reason struct {
	Code      string `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
}

type Row struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// FillerBytes is what package load sends, in base64 and after a space, with a value that starts with `~`.
const FillerBytes = 24 << 10

// Bytes is the row's size in the database.
func (r Row) Bytes() int {
	if strings.HasPrefix(r.Value, "~") {
		return len(r.Key) + len(r.Value) + 1 + base64.StdEncoding.EncodedLen(FillerBytes)
	}
	return len(r.Key) + len(r.Value)
}

type Module struct {
	Name    string `json:"name"`
	Version int64  `json:"version"`
}

// A FeedTransaction is as in docs/feed.md.
type FeedTransaction struct {
	Position  Position    `json:"position"`
	TimeMs    int64       `json:"time_ms"`
	Timer     bool        `json:"timer,omitempty"`
	ID        string      `json:"id,omitempty"`
	Procedure string      `json:"procedure,omitempty"`
	Args      []string    `json:"args,omitempty"`
	Result    string      `json:"result,omitempty"`
	Writes    []FeedWrite `json:"writes,omitempty"`
}

type FeedWrite struct {
	Key     string      `json:"key"`
	Before  *string     `json:"before,omitempty"`
	After   *string     `json:"after,omitempty"`
	Deposit json.Number `json:"deposit,omitempty"`
}

// JSON is a value as the history holds it.
func JSON(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// Ptr fills an optional field.
func Ptr[T any](value T) *T { return &value }
