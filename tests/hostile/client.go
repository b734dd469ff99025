// A client for the public API: JSON over HTTP, and gRPC pipelines.
//
// The protobuf is written by hand. That lets the attacker encode a large request once and send it
// many times, and skip over large answers, so an attack costs the cluster more than the attacker.

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
)

// An operation is a call if it names a procedure, and otherwise a read.
type operation struct {
	Keys          []string `json:"keys,omitempty"`
	Prefixes      []string `json:"prefixes,omitempty"`
	Procedure     string   `json:"procedure,omitempty"`
	Args          []string `json:"args,omitempty"`
	Reads         []string `json:"reads,omitempty"`
	Writes        []string `json:"writes,omitempty"`
	ReadPrefixes  []string `json:"read_prefixes,omitempty"`
	WritePrefixes []string `json:"write_prefixes,omitempty"`
	Discover      bool     `json:"discover,omitempty"`
}

type request struct {
	sequence  uint64
	id        string
	savedOnly bool
	timeoutMs uint64
	encoded   []byte // the operation, which many requests may share
}

type answer struct {
	sequence uint64
	Status   string
	Reason   struct{ Code, Message string }
	Result   string                        // over HTTP only
	Rows     []struct{ Key, Value string } // over HTTP only
}

func (a answer) ran() bool { return a.Status == "committed" || a.Status == "aborted" }

func (a answer) outcome() string {
	if a.Reason.Code == "" {
		return a.Status
	}
	return a.Status + ":" + a.Reason.Code
}

func appendNumber(b []byte, field, number uint64) []byte {
	return binary.AppendUvarint(append(b, byte(field<<3)), number)
}

func appendLength(b []byte, field uint64, length int) []byte {
	return binary.AppendUvarint(append(b, byte(field<<3|2)), uint64(length))
}

func appendStrings(b []byte, field uint64, values ...string) []byte {
	for _, value := range values {
		b = append(appendLength(b, field, len(value)), value...)
	}
	return b
}

func (o operation) request() request {
	field, b := uint64(5), appendStrings(appendStrings(nil, 1, o.Keys...), 2, o.Prefixes...)
	if o.Procedure != "" {
		field = 7
		for i, list := range [][]string{{o.Procedure}, o.Args, o.Reads, o.Writes, o.ReadPrefixes, o.WritePrefixes} {
			b = appendStrings(b, uint64(i+1), list...)
		}
		if o.Discover {
			b = appendNumber(b, 7, 1)
		}
	}
	return request{encoded: append(appendLength(nil, field, len(b)), b...)}
}

func grpcHeader(messageBytes int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(messageBytes))
}

// writeBatch sends one Requests message. The writer keeps its first error for Flush.
func writeBatch(w *bufio.Writer, batch []request) error {
	heads, size := make([][]byte, len(batch)), 0
	for i, r := range batch {
		fields := appendNumber(appendStrings(appendNumber(nil, 1, r.sequence), 2, r.id), 4, r.timeoutMs)
		if r.savedOnly {
			fields = appendNumber(fields, 3, 1)
		}
		heads[i] = append(appendLength(nil, 1, len(fields)+len(r.encoded)), fields...)
		size += len(heads[i]) + len(r.encoded)
	}
	w.Write(grpcHeader(size))
	for i, r := range batch {
		w.Write(heads[i])
		w.Write(r.encoded)
	}
	return w.Flush()
}

// A decoder reads protobuf from a stream, and keeps its first error.
type decoder struct {
	in     *bufio.Reader
	offset uint64
	err    error
}

func (d *decoder) byte() (b byte) {
	if d.err == nil {
		b, d.err = d.in.ReadByte()
		d.offset++
	}
	return b
}

func (d *decoder) varint() (n uint64) {
	for shift := 0; ; shift += 7 {
		b := d.byte()
		n |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return n
		}
	}
}

// message gives visit each field's number, and its value or length. What visit leaves unread is
// skipped. Answers have no fixed-width fields.
func (d *decoder) message(length uint64, visit func(field, n uint64)) {
	for end := d.offset + length; d.offset < end && d.err == nil; {
		key, n := d.varint(), d.varint()
		next := d.offset + n
		visit(key>>3, n)
		if key&7 == 2 && d.err == nil {
			_, d.err = d.in.Discard(int(next - d.offset))
			d.offset = next
		}
	}
}

var statusNames = map[uint64]string{0: "unknown", 1: "saved", 2: "committed", 3: "aborted", 4: "refused"}

func (d *decoder) answer(length uint64) answer {
	a := answer{Status: "unknown"}
	d.message(length, func(field, n uint64) {
		switch field {
		case 1:
			a.sequence = n
		case 2:
			a.Status = statusNames[n]
		case 4:
			d.message(n, func(field, n uint64) {
				if field == 1 {
					code, _ := d.in.Peek(int(n))
					a.Reason.Code = string(code)
				}
			})
		}
	})
	return a
}

// A client speaks to one node with one token. Its connections close when its context ends.
type client struct {
	ctx            context.Context
	address, token string
	http           *http.Client
}

type protocol bool

const http1, http2 protocol = false, true

func newClient(ctx context.Context, caPEM []byte, address, token string, version protocol) *client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(caPEM)
	c := &client{ctx: ctx, address: address, token: token}
	transport := &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		ForceAttemptHTTP2:   version == http2,
		MaxIdleConnsPerHost: 256,
		DialContext:         func(context.Context, string, string) (net.Conn, error) { return c.dial() },
	}
	if version == http2 {
		// Otherwise each of many first requests would dial a connection, only to drop it.
		transport.MaxConnsPerHost = 1
	}
	c.http = &http.Client{Transport: transport}
	return c
}

func (c *client) dial() (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", c.address)
	if err == nil {
		go func() { <-c.ctx.Done(); conn.Close() }()
	}
	return conn, err
}

func (c *client) do(ctx context.Context, method, path, contentType string, body io.Reader) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, "https://"+c.address+path, body)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	r.Header.Set("Content-Type", contentType)
	r.Header.Set("TE", "trailers")
	return c.http.Do(r)
}

func toJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// post sends one transaction as JSON. A failed connection gives the answer unknown.
func (c *client) post(path string, body any) (a answer) {
	response, err := c.do(c.ctx, "POST", path, "application/json", bytes.NewReader(toJSON(body)))
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&a)
	}
	if err != nil {
		a.Status, a.Reason.Code, a.Reason.Message = "unknown", "connection", err.Error()
	}
	return a
}

// pipeline runs one stream until it fails or the client's context ends. produce must return when
// its context ends or a write fails. If consume is nil, the answers are left unread.
func (c *client) pipeline(produce func(context.Context, *bufio.Writer), consume func(answer)) error {
	ctx, cancel := context.WithCancel(c.ctx)
	body, writer := io.Pipe()
	var producer sync.WaitGroup
	spawn(&producer, func() {
		produce(ctx, bufio.NewWriterSize(writer, 64<<10))
		<-ctx.Done()
		writer.Close()
	})
	defer func() { cancel(); body.Close(); producer.Wait() }()

	response, err := c.do(ctx, "POST", "/lockstep.v1.Lockstep/Pipeline", "application/grpc", body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if consume == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	d := decoder{in: bufio.NewReaderSize(response.Body, 64<<10)}
	for d.err == nil {
		header := []byte{d.byte(), d.byte(), d.byte(), d.byte(), d.byte()}
		d.message(uint64(binary.BigEndian.Uint32(header[1:])), func(field, n uint64) {
			if field != 1 {
				return
			}
			if a := d.answer(n); d.err == nil {
				consume(a)
			}
		})
	}
	return fmt.Errorf("the pipeline ended: %w", d.err)
}

func spawn(group *sync.WaitGroup, work func()) {
	group.Add(1)
	go func() { defer group.Done(); work() }()
}
