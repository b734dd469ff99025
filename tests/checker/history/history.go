// Package history is the record of a run: what clients sent and got back, and what was done to the
// cluster meanwhile. It is one JSON object a line.
//
// All times in one history are nanoseconds on one process's monotonic clock. A request's time is
// taken before it is sent and an answer's after it is read, so the record never claims an order
// in real time that did not hold.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Style says which checks a world's workload was shaped for.
type Style string

const (
	// Few clients: their operations are replayed, and also searched by Porcupine.
	Few Style = "few"
	// Crowd has too many operations in flight for a search. They are only replayed.
	Crowd Style = "crowd"
	// Tally operations each add 1 to keys of their own, so the final state shows how often each
	// ran, even if it had no id and no answer.
	Tally Style = "tally"
	// Timed worlds are also changed by timers, whose runs only the feed shows. So only `feed` replays them.
	Timed Style = "timed"
)

// A World is a set of keys, spread over partitions, that no other world touches.
type World struct {
	Name   string `json:"name"`
	Style  Style  `json:"style"`
	Market bool   `json:"market,omitempty"`
}

// Purpose marks the requests that a check treats specially.
type Purpose string

const (
	SetUp Purpose = "set_up" // creates its world
	Audit Purpose = "audit"  // reads all of its world
	Final Purpose = "final"  // an audit after the load has ended, or a look-up after those audits
	Reuse Purpose = "reuse"  // takes the id of a different request that already has an outcome
	Rival Purpose = "rival"  // races a different request for one id
	Owed  Purpose = "owed"   // is sent to a healthy sequencer during a Minority, so it is owed an outcome
)

// An Attempt is one sending of a request. Repeats and hedges share their Op.
type Attempt struct {
	Op         int64   `json:"op"`
	World      string  `json:"world,omitempty"`
	Purpose    Purpose `json:"purpose,omitempty"`
	Node       string  `json:"node"`
	SentNs     int64   `json:"sent_ns"`
	AnsweredNs int64   `json:"answered_ns"`
	Request    Request `json:"request"`
	GRPC       bool    `json:"grpc,omitempty"`
	HTTPStatus int     `json:"http_status,omitempty"` // 0 if no answer came over HTTP
	Answer     Answer  `json:"answer"`
}

// A Hash is one replica's state hash at one epoch.
type Hash struct {
	Node      string `json:"node"`
	Partition int    `json:"partition"`
	Epoch     uint64 `json:"epoch"`
	Hash      string `json:"hash"`
	Newest    bool   `json:"newest,omitempty"` // the replica chose the epoch
	SentNs    int64  `json:"sent_ns"`
}

// A FeedPage answers a request with the cursor of the page before it. Next is its own cursor's position.
type FeedPage struct {
	Node         string            `json:"node"`
	Cursor       string            `json:"cursor"`
	Next         Position          `json:"next"`
	Transactions []FeedTransaction `json:"transactions,omitempty"`
	ReadNs       int64             `json:"read_ns"`
	// By the checker's wall clock, when the history began.
	StartedAtMs int64 `json:"started_at_ms"`
}

// A Fault tells the reader what was done. If it destroyed data, Destroyed names the node, which
// was dead at AtNs.
type Fault struct {
	AtNs      int64  `json:"at_ns"`
	What      string `json:"what"`
	Destroyed string `json:"destroyed,omitempty"`
}

// An Outage is a time throughout which Node, or every sequencer if that is empty, could reach no
// majority.
type Outage struct {
	FromNs int64  `json:"from_ns"`
	ToNs   int64  `json:"to_ns"`
	Node   string `json:"node,omitempty"`
}

// A Minority is a time throughout which only the Faulty nodes were stopped or cut off, and every
// group had a healthy, connected majority. Healthy names all the other sequencers.
type Minority struct {
	FromNs  int64    `json:"from_ns"`
	ToNs    int64    `json:"to_ns"`
	Faulty  []string `json:"faulty"`
	Healthy []string `json:"healthy"`
}

// OwedRequests is how many requests each healthy sequencer is sent during a Minority.
const OwedRequests = 20

// An Incident is a failure seen while the run went on: a crash, no service, a fault that missed.
type Incident struct {
	AtNs int64  `json:"at_ns"`
	What string `json:"what"`
}

// End closes a history whose recorder finished its work.
type End struct {
	Partitions int `json:"partitions"`
}

// An Event is one line. Exactly one field is set.
type Event struct {
	World    *World    `json:"world,omitempty"`
	Attempt  *Attempt  `json:"attempt,omitempty"`
	Hash     *Hash     `json:"hash,omitempty"`
	FeedPage *FeedPage `json:"feed_page,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Outage   *Outage   `json:"outage,omitempty"`
	Minority *Minority `json:"minority,omitempty"`
	Incident *Incident `json:"incident,omitempty"`
	End      *End      `json:"end,omitempty"`
}

// A Recorder appends events to a file, from any goroutine.
type Recorder struct {
	start  time.Time
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Recorder{start: time.Now(), file: file, buffer: bufio.NewWriter(file)}, nil
}

func (r *Recorder) NowNs() int64 { return int64(time.Since(r.start)) }

func (r *Recorder) Record(event Event) {
	line, err := json.Marshal(event)
	if err != nil {
		panic(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The buffer keeps its first error for Close.
	_, _ = r.buffer.Write(append(line, '\n'))
}

// Incident records a failure, and shows it at once.
func (r *Recorder) Incident(format string, args ...any) {
	incident := Incident{AtNs: r.NowNs(), What: fmt.Sprintf(format, args...)}
	fmt.Fprintf(os.Stderr, "%s FAILED: %s\n", Seconds(incident.AtNs), incident.What)
	r.Record(Event{Incident: &incident})
}

func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.buffer.Flush(); err != nil {
		return err
	}
	return r.file.Close()
}

func ReadFile(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []Event
	for decoder := json.NewDecoder(file); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(events)+1, err)
		}
		events = append(events, event)
	}
}

// Seconds shows a time of the history to a person.
func Seconds(ns int64) string { return fmt.Sprintf("%.3fs", float64(ns)/1e9) }
