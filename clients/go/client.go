// Package lockstep is the Go client of Lockstep.
//
// Every write carries an id, so the client may send it as often as it likes: again after a
// failure, or to a second sequencer when the first goes quiet. A request that did not commit, or is
// not known to have, gives an [*Error].
//
// Keys, arguments and ids are strings, which may hold any bytes.
package lockstep

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

// A Client talks to every sequencer of one cluster. Many goroutines may use it at once.
type Client struct {
	routes  *routes
	watches *watchHub
}

// Connect finds the cluster from HOST:PORT of any of its nodes, or several joined by commas.
func Connect(ctx context.Context, endpoints string, config Config) (*Client, error) {
	dial, err := config.dialer(endpoints)
	if err != nil {
		return nil, err
	}
	zone, err := config.zone()
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	cluster, endpoint, err := describe(ctx, endpoints, dial)
	if err != nil {
		return nil, err
	}
	routes, err := openRoutes(cluster, firstWay(ctx, dial, endpoint, cluster))
	if err != nil {
		return nil, err
	}
	routes.replicas.zone = zone
	go routes.seek(strings.Split(endpoints, ","))
	routes.time.hear(cluster.LogTimeMs, asked)
	return &Client{routes, newWatchHub(routes)}, nil
}

// Close closes the connections. Requests that are still in flight end as unknown.
func (c *Client) Close() {
	c.routes.close()
}

// An Option changes one request.
type Option func(*pb.Request)

// WithID sets the id under which the request takes effect at most once. Start it with the {tag} of
// one of the request's keys, and no other partition is involved. An id of your own choosing leaves a
// receipt on disk for ever, and one from [Client.NewID] does not. A write gets a fresh id otherwise.
func WithID(id string) Option {
	return func(request *pb.Request) { request.Id = []byte(id) }
}

// Execute runs one transaction, and returns nil only if it committed.
//
// It keeps trying until the deadline of ctx: ten seconds if there is none, and at most five minutes.
// Cancelling ctx does not withdraw the request.
func (c *Client) Execute(ctx context.Context, op Operation, options ...Option) (*Committed, error) {
	request := build(op, options)
	answer := c.transact(ctx, request)
	if answer.Status != pb.Status_STATUS_COMMITTED {
		return nil, failure(answer, request.Id)
	}
	return committed(answer), nil
}

// Save is like Execute, but returns as soon as the request is durable and ordered, at or before the
// position. It may yet abort. With an id of yours, which another request may have, Save waits for
// the outcome all the same.
func (c *Client) Save(ctx context.Context, op Operation, options ...Option) (Position, error) {
	request := build(op, options)
	request.SavedOnly = true
	answer := c.transact(ctx, request)
	if answer.Status == pb.Status_STATUS_SAVED || answer.Status == pb.Status_STATUS_COMMITTED {
		return position(answer.Position), nil
	}
	return Position{}, failure(answer, request.Id)
}

// transact leaves a write with an id even if no copy was sent, so that its error has one for WithID.
func (c *Client) transact(ctx context.Context, request *pb.Request) *pb.Answer {
	// Only WithID sets an id that is empty and not nil.
	if request.IdIsRandom && request.Id != nil {
		return verdict(pb.Status_STATUS_REFUSED, "invalid", "the id is empty, so a repeat would run again: give an id, or leave out WithID", false)
	}
	answer := deliverUnlessThrottled(ctx, c.routes, request)
	if request.IdIsRandom && request.Id == nil {
		request.Id = freshID(firstKey(request), c.routes.time.get())
	}
	return answer
}

// Get reads one key.
func (c *Client) Get(ctx context.Context, key string) (value []byte, exists bool, err error) {
	read, err := c.Execute(ctx, Read{Keys: []string{key}})
	if err != nil || len(read.Rows) == 0 {
		return nil, false, err
	}
	return read.Rows[0].Value, true, nil
}

// DeletePrefix deletes every row under a prefix, and returns how many it has deleted. It takes one
// transaction for each page. If it fails after some rows are gone, the error is [ErrUnknown] with the
// code partly_deleted: call it again.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (total int, err error) {
	const atOnce = 1000
	for rows := atOnce; ; {
		done, err := c.Execute(ctx, Update{Mutations: []Mutation{DeleteFirst(prefix, uint32(rows))}})
		if failed := new(Error); rows > 1 && errors.As(err, &failed) && failed.Code == "too_large" {
			rows /= 2
			continue
		} else if err != nil && total > 0 {
			message := fmt.Sprintf("%d rows were deleted, and the next page gave %v", total, err)
			return total, failure(verdict(pb.Status_STATUS_UNKNOWN, "partly_deleted", message, true), nil)
		} else if err != nil {
			return total, err
		}
		deleted, err := strconv.Atoi(string(done.Result))
		if total += deleted; deleted < rows {
			return total, err
		}
		if rows += rows/8 + 1; rows > atOnce {
			rows = atOnce
		}
	}
}

// LookUp returns the outcome on record for a request id, or nil if it has not run so far. A dated id
// that never ran, and no longer can, is refused as expired.
func (c *Client) LookUp(ctx context.Context, id string) (*Outcome, error) {
	request := &pb.Request{Id: []byte(id), Operation: &pb.Request_LookUp{LookUp: &pb.LookUp{}}}
	answer := deliverUnlessThrottled(ctx, c.routes, request)
	switch found := answer.Found; {
	case answer.Status != pb.Status_STATUS_COMMITTED:
		return nil, failure(answer, request.Id)
	case found == nil:
		return nil, nil
	case found.Status == pb.Status_STATUS_COMMITTED:
		return &Outcome{Committed: committed(found)}, nil
	default:
		return &Outcome{Aborted: failure(found, request.Id)}, nil
	}
}

// Modules lists the current version of each module.
func (c *Client) Modules(ctx context.Context) ([]Module, error) {
	list := &pb.Request_ListModules{ListModules: &pb.ListModules{}}
	return c.modules(ctx, &pb.Request{Operation: list})
}

// Deploy makes code the current version of a module, unless it is that already.
func (c *Client) Deploy(ctx context.Context, name string, code []byte) (Module, error) {
	modules, err := c.Modules(ctx)
	if err != nil {
		return Module{}, notSent(err)
	}
	// Naming the version keeps a late copy from undoing a newer deploy. The current version is
	// tried first, since that commits only if it has this very code.
	version, exists := uint32(1), false
	for _, module := range modules {
		if module.Name == name {
			version, exists = module.Version, true
		}
	}
	deploy := func(version uint32) ([]Module, error) {
		op := &pb.Request_Deploy{Deploy: &pb.Deploy{Name: name, Code: copyOf(code), Version: version}}
		return c.modules(ctx, &pb.Request{Operation: op})
	}
	if modules, err = deploy(version); errors.Is(err, ErrAborted) {
		modules, err = deploy(version + 1)
	} else if exists {
		err = notSent(err)
	}
	if err != nil {
		return Module{}, err
	}
	return modules[0], nil
}

// notSent is for the steps of a deploy that change nothing. If one has no outcome, the change
// itself is never sent.
func notSent(err error) error {
	if !errors.Is(err, ErrSaved) && !errors.Is(err, ErrUnknown) {
		return err
	}
	message := "the module's current version could not be read in time, so the change was not sent: try again"
	return failure(verdict(pb.Status_STATUS_REFUSED, "catalog_unavailable", message, true), nil)
}

func (c *Client) modules(ctx context.Context, request *pb.Request) ([]Module, error) {
	answer := deliverUnlessThrottled(ctx, c.routes, request)
	if answer.Status != pb.Status_STATUS_COMMITTED {
		return nil, failure(answer, nil)
	}
	modules := make([]Module, len(answer.Modules))
	for i, module := range answer.Modules {
		modules[i] = Module{module.Name, module.Version, module.Digest, position(module.Deployed)}
	}
	return modules, nil
}
