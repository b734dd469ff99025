// Watches. All of a client's share one call to a sequencer, which follows the replicas.
// The call has a connection of its own, on which any byte is a sign of life.
//
// If that call fails, or a watch is not read, the watch is added again and so gets a fresh copy.

package lockstep

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	// A sequencer is left after so many silent beats. They do not pass while this process is stalled.
	watchBeat           = 250 * time.Millisecond
	watchMaxSilentBeats = 8
	watchRetryPause     = 100 * time.Millisecond
	watchMaxUnreadBytes = 256 << 10
	watchRequestsAtOnce = 1024
	maxPrefixBytes      = 1024
)

var watchRefusals = map[codes.Code]string{
	codes.PermissionDenied:   "forbidden",
	codes.Unauthenticated:    "unauthenticated",
	codes.FailedPrecondition: "history_changed",
}

// A WatchUpdate brings the rows under a watched prefix to the end of an epoch.
type WatchUpdate struct {
	Epoch uint64
	// Fresh says that Rows are all the rows, so that those from before must be forgotten.
	Fresh bool
	// Stale says that contact has been lost. Such an update is empty, and the next is fresh.
	Stale   bool
	Rows    []Row
	Deleted []string
}

// ApplyTo brings a copy of the watched rows up to date.
func (u *WatchUpdate) ApplyTo(rows map[string][]byte) {
	if u.Fresh {
		for key := range rows {
			delete(rows, key)
		}
	}
	for _, row := range u.Rows {
		rows[row.Key] = row.Value
	}
	for _, key := range u.Deleted {
		delete(rows, key)
	}
}

// A Watch gives the rows under a prefix, and then their changes. One goroutine at a time may call Next.
type Watch struct {
	hub     *watchHub
	prefix  string
	changed chan struct{}

	// These are guarded by hub.mu. The id is 0 unless the sequencer has the watch, or is about to.
	id          uint64
	isLive      bool
	unread      []unreadUpdate
	unreadBytes int
	end         *pb.Reason
}

type unreadUpdate struct {
	*pb.WatchUpdate
	countedBytes int
}

type watchHub struct {
	routes    *routes
	hasUnsent chan struct{}

	mu        sync.Mutex
	isRunning bool
	lastID    uint64
	watches   map[uint64]*Watch
	// The ids to add, or to cancel if they are no longer among the watches.
	unsent map[uint64]bool
}

func newWatchHub(rs *routes) *watchHub {
	return &watchHub{routes: rs, hasUnsent: make(chan struct{}, 1), watches: map[uint64]*Watch{}, unsent: map[uint64]bool{}}
}

// Watch follows the rows under a prefix, which must contain a whole {tag}. Close it when you are done.
func (c *Client) Watch(prefix string) *Watch {
	w := &Watch{hub: c.watches, prefix: prefix, changed: make(chan struct{}, 1)}
	if len(prefix) > maxPrefixBytes {
		w.end = &pb.Reason{Code: "invalid", Message: fmt.Sprintf("a prefix can have at most %d bytes", maxPrefixBytes)}
	}
	w.hub.mu.Lock()
	defer w.hub.mu.Unlock()
	w.hub.add(w)
	return w
}

// Next waits out failures until ctx ends, and then returns the error of ctx, after which it may be called
// again. It is refused if the watch is over.
func (w *Watch) Next(ctx context.Context) (*WatchUpdate, error) {
	for {
		if update, end := w.take(); update != nil {
			return watchUpdate(update), nil
		} else if end != nil {
			return nil, failure(&pb.Answer{Status: pb.Status_STATUS_REFUSED, Reason: end}, nil)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-w.changed:
		}
	}
}

// Close ends the watch. Next is then refused as closed, also if it is waiting.
func (w *Watch) Close() {
	w.hub.mu.Lock()
	defer w.hub.mu.Unlock()
	w.unread = nil
	w.hub.finish(w, &pb.Reason{Code: "closed", Message: "the watch has been closed"})
}

func (w *Watch) take() (*pb.WatchUpdate, *pb.Reason) {
	w.hub.mu.Lock()
	defer w.hub.mu.Unlock()
	if len(w.unread) == 0 {
		w.hub.add(w)
		return nil, w.end
	}
	update := w.unread[0]
	w.unread[0], w.unread, w.unreadBytes = unreadUpdate{}, w.unread[1:], w.unreadBytes-update.countedBytes
	return update.WatchUpdate, nil
}

func (w *Watch) put(update *pb.WatchUpdate) {
	if update.Stale && !w.isLive {
		return
	}
	// One fresh copy is not counted, or the change behind a large one would cost another.
	size := proto.Size(update)
	if update.Fresh && !w.holdsCopy() {
		size = 0
	}
	w.unread, w.unreadBytes, w.isLive = append(w.unread, unreadUpdate{update, size}), w.unreadBytes+size, !update.Stale
	signal(w.changed)
}

func (w *Watch) holdsCopy() bool {
	for _, it := range w.unread {
		if it.Fresh {
			return true
		}
	}
	return false
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// add, cancel and finish need hub.mu.
func (h *watchHub) add(w *Watch) {
	if w.id != 0 || w.end != nil {
		return
	}
	h.lastID++
	w.id, h.watches[h.lastID], h.unsent[h.lastID] = h.lastID, w, true
	signal(h.hasUnsent)
	if !h.isRunning {
		h.isRunning = true
		go h.run()
	}
}

func (h *watchHub) cancel(w *Watch) {
	if h.unsent[w.id] {
		delete(h.unsent, w.id)
	} else if w.id != 0 {
		h.unsent[w.id] = true
		signal(h.hasUnsent)
	}
	delete(h.watches, w.id)
	w.id = 0
}

func (h *watchHub) finish(w *Watch, why *pb.Reason) {
	h.cancel(w)
	w.end = why
	signal(w.changed)
}

func (h *watchHub) run() {
	for failed := (*route)(nil); ; time.Sleep(watchRetryPause) {
		var end *pb.Reason
		if refusal := h.routes.refusalOfHistory(); refusal != nil {
			end = refusal.Reason
		} else if r := h.routes.forWatches(failed); r != nil {
			end, failed = h.refusal(status.Convert(h.call(r))), r
		}
		if h.routes.open.Err() != nil {
			end = &pb.Reason{Code: "closed", Message: "the client has been closed"}
		}
		if !h.startOver(end) {
			return
		}
	}
}

// refusal is nil if another call may succeed.
func (h *watchHub) refusal(err *status.Status) *pb.Reason {
	code := watchRefusals[err.Code()]
	// In a cluster that has watches, one node may still run the last release.
	if err.Code() == codes.Unimplemented && !h.routes.replicas.takeBounds() {
		code = "invalid"
	}
	if code == "" {
		return nil
	}
	return &pb.Reason{Code: code, Message: err.Message()}
}

// startOver prepares the next call, and says whether one is needed.
func (h *watchHub) startOver(end *pb.Reason) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsent = map[uint64]bool{}
	for id, w := range h.watches {
		if h.unsent[id] = true; end != nil {
			h.finish(w, end)
		} else {
			w.put(&pb.WatchUpdate{Stale: true})
		}
	}
	h.isRunning = len(h.watches) > 0
	return h.isRunning
}

// call returns once the call has failed, or has no watches left.
func (h *watchHub) call(r *route) error {
	var sides sync.WaitGroup
	defer sides.Wait()
	ctx, cancel := context.WithCancel(h.routes.named(h.routes.open, r.node.Name))
	defer cancel()
	ctx, checked := h.routes.marked(ctx)
	var silentBeats atomic.Int32
	conn, err := h.routes.way.Load().dial(r.node.Address, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return heardConn{socket, &silentBeats}, err
	}))
	if err != nil {
		return err
	}
	defer conn.Close()
	go func() {
		for ; ctx.Err() == nil && silentBeats.Add(1) <= watchMaxSilentBeats; time.Sleep(watchBeat) {
		}
		cancel()
	}()
	stream, err := pb.NewWatchesClient(conn).Watch(ctx)
	if err != nil {
		return err
	}
	sides.Add(1)
	go func() {
		defer sides.Done()
		h.send(ctx, stream)
	}()
	for {
		message, err := stream.Recv()
		silentBeats.Store(0)
		if err != nil || !h.routes.hearMark(message.History, checked) || !h.hear(message.Updates) {
			return err
		}
	}
}

// heardConn ends a silence with each byte, since a large message can take long on a slow link.
type heardConn struct {
	net.Conn
	silentBeats *atomic.Int32
}

func (c heardConn) Read(into []byte) (int, error) {
	count, err := c.Conn.Read(into)
	c.silentBeats.Store(0)
	return count, err
}

func (h *watchHub) send(ctx context.Context, stream pb.Watches_WatchClient) {
	for {
		if message := h.takeUnsent(); len(message.Requests) == 0 {
			select {
			case <-h.hasUnsent:
			case <-ctx.Done():
				return
			}
		} else if stream.Send(message) != nil {
			return
		}
	}
}

func (h *watchHub) takeUnsent() *pb.WatchRequests {
	h.mu.Lock()
	defer h.mu.Unlock()
	message := &pb.WatchRequests{}
	for id := range h.unsent {
		request := &pb.WatchRequest{Id: id, Action: &pb.WatchRequest_Cancel{Cancel: true}}
		if w := h.watches[id]; w != nil {
			request.Action = &pb.WatchRequest_Prefix{Prefix: []byte(w.prefix)}
		}
		delete(h.unsent, id)
		if message.Requests = append(message.Requests, request); len(message.Requests) == watchRequestsAtOnce {
			break
		}
	}
	return message
}

// hear says whether any watches are left.
func (h *watchHub) hear(updates []*pb.WatchUpdate) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, update := range updates {
		h.routes.replicas.see(&pb.Position{Epoch: update.Epoch})
		for _, id := range update.Ids {
			switch w := h.watches[id]; {
			case w == nil:
			case update.Ended != nil:
				h.finish(w, update.Ended)
			case w.unreadBytes >= watchMaxUnreadBytes:
				h.cancel(w)
			default:
				w.put(update)
			}
		}
	}
	return len(h.watches) > 0
}

// forWatches prefers a follower in the client's zone.
func (rs *routes) forWatches(failed *route) (chosen *route) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	cost := func(r *route) int64 {
		return rank(r.behind, r == failed, r.node.Zone != rs.replicas.zone, r.leader)
	}
	for _, r := range rs.all {
		if r.isUsable() && (chosen == nil || cost(r) < cost(chosen)) {
			chosen = r
		}
	}
	return chosen
}

func watchUpdate(it *pb.WatchUpdate) *WatchUpdate {
	update := &WatchUpdate{Epoch: it.Epoch, Fresh: it.Fresh, Stale: it.Stale}
	for _, row := range it.Rows {
		update.Rows = append(update.Rows, Row{Key: string(row.Key), Value: row.Value})
	}
	for _, key := range it.Deleted {
		update.Deleted = append(update.Deleted, string(key))
	}
	return update
}
