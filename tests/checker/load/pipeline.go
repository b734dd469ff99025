// The gRPC pipeline. All clients share one stream to each sequencer, as a game server's requests do,
// so an answer that carries the wrong sequence goes to the wrong client and fails the checks.

package load

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"

	. "lockstep/checker/history"
)

// A paused node takes nothing, and what does not fit meanwhile is never sent.
const maxQueued = 1024

type pipeline struct {
	address  string
	recorder *Recorder
	mutex    sync.Mutex
	stream   *stream
	sequence uint64
}

type stream struct {
	queue   chan message
	broken  chan struct{}
	waiting sync.Map // the channel for each sequence's answer
}

func (p *pipeline) execute(request Request) Answer {
	s, sequence := p.next()
	answered := make(chan Answer, 1)
	s.waiting.Store(sequence, answered)
	select {
	case s.queue <- encodeRequest(sequence, request):
	default:
	}
	timer := time.NewTimer(clientTimeout(request))
	defer timer.Stop()
	select {
	case answer := <-answered:
		return answer
	case <-s.broken:
		return unanswered(errors.New("the stream broke"))
	case <-timer.C:
		return unanswered(context.DeadlineExceeded)
	}
}

func (p *pipeline) next() (*stream, uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stream == nil {
		p.stream = &stream{queue: make(chan message, maxQueued), broken: make(chan struct{})}
		go func(s *stream) {
			p.run(s)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.stream = nil
			close(s.broken)
		}(p.stream)
	}
	p.sequence++
	return p.stream, p.sequence
}

// run returns when the stream breaks. Why it broke does not matter: all that waits is unknown.
func (p *pipeline) run(s *stream) {
	transport := &http2.Transport{
		AllowHTTP:       true,
		ReadIdleTimeout: 3 * time.Second, // A machine that loses power closes no connection.
		PingTimeout:     3 * time.Second,
		DialTLS: func(network, address string, _ *tls.Config) (net.Conn, error) {
			return net.DialTimeout(network, address, time.Second)
		},
	}
	defer transport.CloseIdleConnections()
	body, sink := io.Pipe()
	defer body.Close()
	go s.send(sink)
	request, err := http.NewRequest(http.MethodPost, "http://"+p.address+"/lockstep.v1.Lockstep/Pipeline", body)
	if err != nil {
		return
	}
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for {
		answers, err := readFrame(response.Body)
		if err != nil {
			return
		}
		answers.fields().each(1, func(f fields) {
			if answered, ok := s.waiting.LoadAndDelete(f.numbers[1]); ok {
				answered.(chan Answer) <- decodeAnswer(f)
			} else {
				p.recorder.Incident("%s answered sequence %d twice, or unasked", p.address, f.numbers[1])
			}
		})
	}
}

func (s *stream) send(sink io.Writer) {
	const maxBatched = 64
	for {
		var batch message
		select {
		case <-s.broken:
			return
		case request := <-s.queue:
			batch = batch.nested(1, request)
		}
		for n := 1; n < maxBatched && len(s.queue) > 0; n++ {
			batch = batch.nested(1, <-s.queue)
		}
		frame := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(batch)))
		if _, err := sink.Write(append(frame, batch...)); err != nil {
			return
		}
	}
}

func readFrame(source io.Reader) (message, error) {
	var header [5]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	frame := make(message, binary.BigEndian.Uint32(header[1:]))
	_, err := io.ReadFull(source, frame)
	return frame, err
}
