// The attacks. Every request is within the limits of docs/api.md and its token's role, and none
// changes checkout's rows. Each attack comes through every sequencer, and aims at every partition.

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// longWork is a number of turns of `work` that just fits in the default fuel, 16,000,000.
const longWork = "1600000"

// These need more partitions than the default two, so they run only when they are asked for.
const wideReads, everyHost = "wide-reads", "every-host"

var attacks = map[string]func(*attacker){
	// Endless loops, within a partition and across two.
	"spin": func(a *attacker) {
		a.flood(application, 256, a.variants(3, func(p, i int) operation {
			return []operation{
				call("spin").reading(a.own(p, "k")),
				call("divide").writing(a.own(p, "k"+strconv.Itoa(i))),
				call("spin").reading(a.own(p, "k"), a.own(p+1, "k")),
			}[i]
		}))
	},
	// Calls earn a name for being cheap, and then an argument or a stored row makes them expensive.
	"turncoat": func(a *attacker) {
		phase := func(turns string) source {
			return a.variants(64, func(p, i int) operation {
				if i == 0 {
					return call("fill", a.own(p, "turns"), "1", turns).writing(a.own(p, "turns0"))
				} else if i%2 == 0 {
					return call("work_stored", a.own(p, "turns0")).reading(a.own(p, "turns0"))
				}
				return call("work", turns).reading(a.own(p, "k"))
			})
		}
		cheap, expensive := phase("0000001"), phase(longWork)
		a.flood(application, 1024, func(random *rand.Rand) request {
			if time.Since(a.onset)%(3*time.Second) < 2*time.Second {
				return cheap(random)
			}
			return expensive(random)
		})
	},
	// The sandbox's largest memory and most strings, which cost more time than fuel.
	"memory": func(a *attacker) {
		a.flood(application, 256, a.variants(2, func(p, i int) operation {
			return call([]string{"touch", "hoard"}[i]).reading(a.own(p, "k"))
		}))
	},
	// Calls that seem the cheapest there are, and spend their time in one function of the host.
	"host-calls": func(a *attacker) {
		a.flood(application, 1024, a.variants(1, func(p, _ int) operation { return call("decode").reading(a.own(p, "k")) }))
	},
	// Calls that do nothing, of more modules than a replica keeps compiled.
	"modules": func(a *attacker) {
		a.flood(application, 1024, a.variants(bulkyModules, func(p, i int) operation {
			return operation{Procedure: bulkyName(i) + ".run"}.reading(a.own(p, "k"))
		}))
	},
	// The most bytes, arguments and keys that a request may have. All go into the log.
	"large-requests": func(a *attacker) {
		a.flood(application, 8, a.largestCalls())
		a.flood(readOnly, 8, a.variants(1, func(p, _ int) operation {
			return operation{Keys: numbered(a.own(p, strings.Repeat("k", 1000)), maxDeclared)}
		}))
	},
	// Small requests with the largest answers, also as JSON.
	"large-answers": func(a *attacker) {
		a.flood(application, 64, a.largestResults())
		a.flood(readOnly, 64, a.largestReads())
		a.floodHTTP(a.connect(readOnly, http2), readOnly, 8, "/v1/read", toJSON(operation{Prefixes: []string{a.coldChunk(0, 0)}}))
	},
	// Small requests that write 8 MiB, over more rows than the cache holds.
	"large-writes": func(a *attacker) {
		value := string(randomBytes(a.random, maxValueBytes))
		a.flood(application, 32, a.variants(32, func(p, i int) operation {
			prefix := a.own(p, fmt.Sprintf("large/%d/", i))
			return operation{Procedure: "hostile.fill", Args: []string{prefix, strconv.Itoa(chunkRows), value}, WritePrefixes: []string{prefix}}
		}))
	},
	// Many small rows are written and deleted, and scans must step over the tombstones.
	"tombstones": func(a *attacker) {
		a.flood(application, 32, a.variants(128, func(p, i int) operation {
			prefix := a.own(p, fmt.Sprintf("graves/%d/", i/2))
			return operation{Procedure: "hostile.fill", Args: []string{prefix, "12000", "x"}[:2+i%2], WritePrefixes: []string{prefix}}
		}))
		a.flood(readOnly, 32, a.variants(64, func(p, i int) operation {
			// Without its closing slash, a prefix such as graves/1 covers eleven of the groups.
			return operation{Prefixes: []string{a.own(p, fmt.Sprint("graves/", i))}}
		}))
	},
	// Rows come and go under one tag. One in 500 stays, so the cache's pages become thin and not empty.
	"thin-pages": func(a *attacker) {
		var groups atomic.Int64
		a.keep(a.connect(application, http2), 1, func(c *client, random *rand.Rand) error {
			prefix := a.own(random.Intn(a.Partitions), fmt.Sprintf("thin/%d/%06d/", a.now()/1e9, groups.Add(1)))
			for _, args := range [][]string{{prefix, "501", "x"}, {prefix, "500"}} {
				o := operation{Procedure: "hostile.fill", Args: args, WritePrefixes: []string{prefix}}
				sent := a.now()
				result := c.post("/v1/call", o)
				result.sequence = sent
				a.record(application, result)
			}
			return nil
		})
	},
	// Keys that never existed. Each is a load from disk, and a prefix beside them is compared with all.
	"absent": func(a *attacker) {
		a.flood(readOnly, 8, func(random *rand.Rand) request {
			o := operation{Keys: numbered(strconv.FormatUint(random.Uint64(), 36), maxDeclared-1)}
			if random.Intn(2) == 0 {
				o.Prefixes = []string{a.deepPrefix(random.Intn(a.Partitions)) + "1"}
			}
			return o.request()
		})
	},
	// Rows that are not cached, which also evict checkout's. Some requests name them all, and abort.
	"cold": func(a *attacker) {
		a.flood(readOnly, 32, a.variants(a.ColdChunks, func(p, i int) operation {
			return operation{Prefixes: []string{a.coldChunk(p, i)}}
		}))
		a.flood(application, 32, a.variants(a.ColdChunks, func(p, i int) operation {
			o := call("scan", a.coldChunk(p, i))
			switch i % 4 {
			case 0:
				o.ReadPrefixes = []string{a.own(p, "cold/")}
			case 1:
				for chunk := 0; chunk < a.ColdChunks; chunk++ {
					o.Reads = append(o.Reads, numbered(a.coldChunk(p, chunk), chunkRows)...)
				}
				o.Procedure = "hostile.release"
			default:
				o.ReadPrefixes = o.Args
			}
			return o
		}))
	},
	// Hundreds of nested prefixes, each of which covers the same 16,000 rows.
	"overlap": func(a *attacker) {
		nested := func(p int) (prefixes []string) {
			for deep, cut := a.deepPrefix(p), 0; cut < deepKeyBytes-1; cut++ {
				prefixes = append(prefixes, deep[:len(deep)-cut])
			}
			return prefixes
		}
		a.flood(readOnly, 16, a.variants(1, func(p, _ int) operation { return operation{Prefixes: nested(p)} }))
		a.flood(application, 16, a.variants(2, func(p, i int) operation {
			return operation{Procedure: "hostile.release", ReadPrefixes: nested(p), Writes: []string{a.own(p+i, "k")}}
		}))
	},
	// The largest idempotency records, which a partition must keep.
	"records": func(a *attacker) {
		a.flood(application, 1024, a.withIDs(func(p int) operation { return call("result", "65536").reading(a.own(p, "k")) }))
	},
	// Cross-partition calls that make one partition send all its cold rows to another.
	"loans": func(a *attacker) {
		a.flood(application, 64, a.variants(a.ColdChunks, func(p, i int) operation {
			o := call("scan", a.coldChunk(p, i)).writing(a.own(p+1, "k"+strconv.Itoa(i)))
			o.ReadPrefixes = o.Args
			return o
		}))
	},
	// Reads to which every partition but one lends 8 MiB, through every sequencer at once. Only the
	// host finds out that the sum is too large. Cheap reads in between keep the estimate low.
	wideReads: func(a *attacker) {
		const period = 2 * time.Second
		reads := a.variants(1, func(p, _ int) operation {
			o := operation{Keys: numbered(a.own(p, "k"), 3)}
			for lender := p + 1; lender < p+a.Partitions; lender++ {
				o.Prefixes = append(o.Prefixes, a.coldChunk(lender, p))
			}
			return o
		})
		cheap := a.variants(1, func(p, _ int) operation { return operation{Prefixes: []string{a.own(p, "none/")}} })
		record := func(result answer) { a.record(readOnly, result) }
		a.volleys(readOnly, 1, 1, period, reads, record)
		a.volleys(readOnly, 1, 16, period/7, cheap, record)
	},
	// One partition lends 8 MiB to each of the others, and must keep all that until their checkpoints.
	everyHost: func(a *attacker) {
		a.flood(readOnly, 4, a.variants(1, func(p, _ int) operation {
			return operation{Keys: numbered(a.own(p, "k"), 2*chunkRows), Prefixes: []string{a.coldChunk(0, 0)}}
		}))
	},
	// Calls that write one key, and so share their loans. Among many cheap ones, some borrow 8 MiB each.
	"shared-loans": func(a *attacker) {
		a.flood(application, 256, a.variants(8*a.ColdChunks, func(p, i int) operation {
			o := call("release").writing(append(numbered(a.own(p, "hot"), 4), a.own(p+1, "hot"))...)
			if i%8 == 0 {
				o.WritePrefixes = []string{a.coldChunk(p+1, i/8)}
			}
			return o
		}))
	},
	// Thousands of small groups of busy tags, which all meet one common tag, so contended sets keep merging.
	"star": func(a *attacker) {
		const groups, size, visited = 5000, 5, 14
		tags, far := a.shortTags(0, groups*size), a.own(1, "k")
		var requests []request
		for at := 0; at < len(tags); at += size {
			requests = append(requests, call("release").writing(tags[at:at+size]...).reading(far).request())
		}
		for at := 0; at+visited*size <= len(tags); at += visited * size {
			keys := []string{a.own(0, "hub")}
			for group := 0; group < visited; group++ {
				keys = append(keys, tags[at+group*size])
			}
			requests = append(requests, call("release").writing(keys...).reading(far).request())
		}
		a.flood(application, 256, func(random *rand.Rand) request { return requests[random.Intn(len(requests))] })
	},
	// Wide calls that wait for each other keep to one lane's cadence, and so take large ones into that lane's log.
	"foreign-log": func(a *attacker) {
		tags, argument := append(a.shortTags(0, 10), a.shortTags(1, 10)...), strings.Repeat("x", 100_000)
		a.flood(application, 8, a.variants(1, func(p, _ int) operation {
			return call("release").writing(a.own(p, "k")).reading(numbered(a.own(p+1, "k"), 16)...)
		}))
		a.flood(application, 8, a.variants(64, func(_, i int) operation {
			o := call("release", argument, argument, argument, argument)
			for _, tag := range tags {
				o.Writes = append(o.Writes, tag+strconv.Itoa(i))
			}
			return o
		}))
	},
	// Swaps among the attacker's wallets: the widest, and ones just too narrow to have to take turns.
	"wide": func(a *attacker) {
		for _, width := range []int{wallets, 64} {
			width := width
			a.flood(application, 64_000/width, a.variants(8, func(int, int) operation {
				o := operation{Procedure: "marketplace.swap"}
				for order := a.random.Perm(wallets)[:width]; len(order) > 0; order = order[2:] {
					from, to := walletName(order[0]), walletName(order[1])
					o.Args = append(o.Args, "coins", from, to, "1")
					o.Writes = append(o.Writes, coinsKey(from), coinsKey(to))
				}
				return o
			}))
		}
	},
	// Calls that declare nothing, so they also run outside the order, some of them many times.
	"reconnaissance": func(a *attacker) {
		a.flood(application, 256, a.variants(5, func(p, i int) operation {
			return []operation{
				call("spin"), call("chase", a.chainLink(p)), call("chase", a.chainLink(chainLinks-3)),
				call("drift", a.own(p, "drift")), call("scan", a.coldChunk(p, a.random.Int())),
			}[i]
		}))
	},
	// Calls of 1 KB that grow to 500 KB with the keys that they discover, and wait in line at that size.
	"discovered": func(a *attacker) {
		a.flood(application, 1024, a.variants(8, func(int, int) operation {
			return call("discover", hex.EncodeToString(randomBytes(a.random, 500)))
		}))
	},
	// Silence, and then expensive requests through every sequencer at once, before any can hear of the others.
	"bursts": func(a *attacker) {
		const period = 2 * time.Second
		calls := a.variants(3, func(p, i int) operation {
			return []operation{call("spin"), call("touch"), call("result", "4194304")}[i].reading(a.own(p, "k"))
		})
		a.volleys(application, 4, 64, period, calls, func(result answer) { a.record(application, result) })
		a.volleys(readOnly, 4, 16, period, a.largestReads(), func(result answer) { a.record(readOnly, result) })
	},
	// Expensive calls that are answered before they run, so they no longer count as in flight.
	"abandoned": func(a *attacker) {
		spins := a.variants(1, func(p, _ int) operation { return call("spin").writing(a.own(p, "k")) })
		for _, next := range []source{spins, a.largestCalls()} {
			next := next
			a.flood(application, 32, func(random *rand.Rand) request {
				r := next(random)
				if r.savedOnly = random.Intn(2) == 0; !r.savedOnly {
					r.timeoutMs = 20
				}
				return r
			})
		}
	},
	// Checkout's own keys are named as read: by wide reads, and by slow calls that queue for one
	// key of the attacker's, so that each holds its locks until all those before it have run.
	"locks": func(a *attacker) {
		victims := func(count int, key func(string) string) (keys []string) {
			for len(keys) < count {
				keys = append(keys, key(playerName(a.random.Intn(a.players()))))
			}
			return keys
		}
		a.flood(readOnly, 8, a.variants(16, func(int, int) operation {
			return operation{Prefixes: victims(maxDeclared, func(name string) string { return "{" + name + "}/" })}
		}))
		for _, width := range []int{maxDeclared - 1, 63} {
			width := width
			a.flood(application, 32_000/width, a.variants(64_000/width, func(p, _ int) operation {
				return call("work", longWork).writing(a.own(p, "queue")).reading(victims(width, coinsKey)...)
			}))
		}
	},
	// The cheapest requests, as many as a pipeline may hold.
	"flood-grpc": func(a *attacker) {
		a.flood(application, 65_536, a.withIDs(func(p int) operation { return call("release").writing(a.own(p, "k")) }))
		a.flood(readOnly, 65_536, a.variants(1024, func(int, int) operation {
			return operation{Keys: []string{coinsKey(playerName(a.random.Intn(a.players())))}}
		}))
	},
	// The cheapest requests, one at a time on many connections and streams.
	"flood-http": func(a *attacker) {
		view := operation{Procedure: "marketplace.view", Args: []string{playerName(0)}, Reads: []string{coinsKey(playerName(0))}}
		a.floodHTTP(a.connect(application, http2), application, 128, "/v1/call", toJSON(view))
		a.floodHTTP(a.connect(readOnly, http1), readOnly, 64, "/v1/read", toJSON(operation{Keys: view.Reads}))
	},
	// The routes for monitoring, which no admission of transactions covers.
	"monitoring": func(a *attacker) {
		for _, path := range []string{"/metrics", "/v1/status", "/v1/overview", "/v1/modules"} {
			a.floodHTTP(a.connect(readOnly, http2), readOnly, 16, path, nil)
		}
		for _, path := range []string{"/metrics", "/v1/status", "/v1/hash", "/v1/hash?epoch=999999999"} {
			a.floodHTTP(a.connectTo(a.Access.Replicas, readOnly, http2), readOnly, 16, path, nil)
		}
	},
	// The largest HTTP bodies and gRPC messages, each sent but for its last byte.
	"unfinished": func(a *attacker) {
		const size = 32 << 20
		body := bytes.Repeat([]byte{' '}, size-1)
		a.keep(a.connect(readOnly, http1), 24, func(c *client, _ *rand.Rand) error {
			conn, err := openRaw(c, "POST /v1/read", []byte(fmt.Sprintf("Content-Length: %d\r\n\r\n", size)), body)
			if err == nil {
				defer conn.Close()
				a.count("body_left_unfinished")
				_, err = conn.Read(make([]byte, 1))
			}
			return err
		})
		a.keep(a.connect(application, http2), 24, func(c *client, _ *rand.Rand) error {
			return c.pipeline(func(_ context.Context, w *bufio.Writer) {
				w.Write(grpcHeader(size))
				w.Write(body)
				if w.Flush() == nil {
					a.count("message_left_unfinished")
				}
			}, func(answer) {})
		})
	},
	// The largest answers, which are never read.
	"unread": func(a *attacker) {
		a.volleys(application, 4, 4, 250*time.Millisecond, a.largestResults(), nil)
		a.volleys(readOnly, 4, 4, 250*time.Millisecond, a.largestReads(), nil)
		body := toJSON(operation{Prefixes: []string{a.coldChunk(0, 0)}})
		a.keep(a.connect(readOnly, http1), 32, func(c *client, _ *rand.Rand) error {
			_, err := openRaw(c, "POST /v1/read", []byte(fmt.Sprintf("Content-Length: %d\r\n\r\n", len(body))), body)
			if err == nil {
				a.count("answer_left_unread")
				<-a.ctx.Done()
			}
			return err
		})
	},
	// Calls whose responses stay unsent: with the longest paths, with errors that could quote such a
	// path, and with a pipeline's path spelt in escapes.
	"paths": func(a *attacker) {
		query, method := "?"+strings.Repeat("x", 60_000), strings.Repeat("%01", 20_000)
		// The connections come first, while the token has room for them.
		hoard := func(token, outcome string, most int, calls func(*rawLink)) {
			a.keep(a.connect(token, http2), 1, func(c *client, _ *rand.Rand) error {
				var links []*rawLink
				for len(links) < most && time.Since(a.onset) < 1500*time.Millisecond {
					l, err := openLink(c)
					if err != nil {
						return err
					}
					l.call("HEAD", "/v1/cluster", endStream)
					l.awaitResponse()
					links = append(links, l)
				}
				for _, l := range links {
					if calls(l); l.Flush() == nil {
						a.count(outcome)
					}
				}
				<-a.ctx.Done()
				return nil
			})
		}
		hoard(application, "paths_held", int(maxHeldConnections())/len(a.Access.Sequencers), func(l *rawLink) {
			for i := 0; i < 4; i++ {
				l.call("GET", []string{"/v1/cluster", "/openapi.json"}[i%2]+query, endStream)
			}
		})
		hoard(readOnly, "errors_left_unread", 2, func(l *rawLink) {
			for i := 0; i < 4000; i++ {
				l.call("POST", "/lockstep.v1.Lockstep/"+method, endStream)
				if i%16 == 0 {
					sleep(a.ctx, time.Millisecond) // so that each call ends, and only its error remains
				}
			}
		})
		hoard(readOnly, "escaped_pipelines", 2, func(l *rawLink) {
			for i := 0; i < 256; i++ {
				l.frame(frameData, 0, l.call("POST", "/lockstep.v1.Lockstep/%50ipeline", 0), append(grpcHeader(128<<10), 'x'))
			}
		})
	},
	// Pipelines that have stopped reading get single bytes, each between large frames that mean nothing.
	"frames": func(a *attacker) {
		const unknownKind = 0xee
		empty, filler := bytes.Repeat(appendLength(nil, 1, 0), 30_000), make([]byte, 8000)
		a.keep(a.connect(readOnly, http2), 24, func(c *client, _ *rand.Rand) error {
			l, err := openLink(c)
			if err != nil {
				return err
			}
			stream := l.call("POST", "/lockstep.v1.Lockstep/Pipeline", 0)
			l.data(stream, append(grpcHeader(len(empty)), empty...))
			l.Flush()
			sleep(a.ctx, 100*time.Millisecond)
			for i := 0; i < 3500; i++ {
				l.frame(frameData, 0, stream, []byte{0})
				l.frame(unknownKind, 0, 0, filler)
			}
			if err = l.Flush(); err != nil {
				l.conn.Close()
				return err
			}
			a.count("frames_left_unread")
			<-a.ctx.Done()
			return nil
		})
	},
	// Idle connections that have sent large headers, all on one sequencer, and handshakes on the rest.
	"connections": func(a *attacker) {
		headers := []byte("X-Padding: " + strings.Repeat("x", 60_000) + "\r\n\r\n")
		var held atomic.Int64
		target, most := a.Access.Sequencers[a.random.Intn(len(a.Access.Sequencers))], maxHeldConnections()
		step := func(c *client, _ *rand.Rand) error {
			conn, err := openRaw(c, "GET /v1/cluster", headers)
			if err != nil {
				return err
			}
			status := make([]byte, len("HTTP/1.1 200"))
			if _, err = io.ReadFull(conn, status); err == nil && c.address == target && held.Add(1) <= most {
				a.count("connection_held")
				return nil
			} else if err == nil {
				a.count("handshake")
			}
			conn.Close()
			sleep(a.ctx, 10*time.Millisecond) // so as not to use up the machine's ports
			return err
		}
		a.keep(a.connectTo([]string{target}, application, http1), 48, step)
		a.keep(a.connect(readOnly, http1), 2, step)
	},
}

// maxHeldConnections is a little more than a node allows, which is half its limit on open files.
func maxHeldConnections() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || limit.Cur > 20_000 {
		limit.Cur = 20_000
	}
	return int64(limit.Cur) * 55 / 100
}

func call(procedure string, args ...string) operation {
	return operation{Procedure: "hostile." + procedure, Args: args}
}

func (o operation) reading(keys ...string) operation { o.Reads = keys; return o }
func (o operation) writing(keys ...string) operation { o.Writes = keys; return o }

func numbered(prefix string, count int) (keys []string) {
	for i := 0; i < count; i++ {
		keys = append(keys, prefix+strconv.Itoa(i))
	}
	return keys
}

// variants encodes some operations for each partition beforehand, and draws from them.
func (a *attacker) variants(count int, build func(partition, variant int) operation) source {
	var requests []request
	for i := 0; i < count*a.Partitions; i++ {
		requests = append(requests, build(i/count, i%count).request())
	}
	return func(random *rand.Rand) request { return requests[random.Intn(len(requests))] }
}

// withIDs gives each request a new id of nearly the largest size, in the request's own partition.
// Half are dated, and leave records in memory. The others leave receipts.
func (a *attacker) withIDs(build func(partition int) operation) source {
	var requests []request
	for p := 0; p < a.Partitions; p++ {
		r := build(p).request()
		r.id = a.own(p, strings.Repeat("i", 220))
		requests = append(requests, r)
	}
	date := a.logTimeMs()
	return func(random *rand.Rand) request {
		r := requests[random.Intn(len(requests))]
		if random.Intn(2) == 0 {
			r.id = fmt.Sprintf("%s@t%012x%024x", r.id[:len(r.id)-32], date, random.Uint64())
			r.id += fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(r.id)))
		} else {
			r.id += strconv.FormatUint(random.Uint64(), 36)
		}
		return r
	}
}

// logTimeMs asks until a sequencer tells the time, or the turn ends.
func (a *attacker) logTimeMs() (known uint64) {
	for clients := a.connect(application, http1); known == 0 && a.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if response, err := clients[rand.Intn(len(clients))].do(a.ctx, "GET", "/readyz", "", nil); err == nil {
			known, _ = strconv.ParseUint(response.Header.Get("Lockstep-Log-Time-Ms"), 10, 64)
			response.Body.Close()
		}
	}
	return known
}

// largestCalls has 16,384 arguments of 8 MB in all. Half of the calls cross partitions.
func (a *attacker) largestCalls() source {
	args := make([]string, 16_384)
	for i := range args {
		args[i] = string(randomBytes(a.random, 500))
	}
	return a.variants(2, func(p, i int) operation { return call("release", args...).writing(a.own(p, "k0"), a.own(p+i, "k1")) })
}

func (a *attacker) largestResults() source {
	return a.variants(1, func(p, _ int) operation { return call("result", "4194304").reading(a.own(p, "k")) })
}

func (a *attacker) largestReads() source {
	return a.variants(1, func(p, _ int) operation { return operation{Prefixes: []string{a.coldChunk(p, 0)}} })
}
