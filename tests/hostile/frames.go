// HTTP/2 by hand, for the attacks that a library would not make: it takes no response's body.

package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
)

const (
	frameData, frameHeaders, frameSettings, frameContinuation = 0, 1, 4, 9
	endStream, endHeaders                                     = 1, 4
	maxFrameBytes                                             = 16 << 10
)

// A rawLink keeps its first error for Flush.
type rawLink struct {
	*bufio.Writer
	conn       *tls.Conn
	token      string
	nextStream uint32
}

func openLink(c *client) (*rawLink, error) {
	plain, err := c.dial()
	if err != nil {
		return nil, err
	}
	conn := tls.Client(plain, &tls.Config{InsecureSkipVerify: true})
	l := &rawLink{bufio.NewWriterSize(conn, 64<<10), conn, c.token, 1}
	l.WriteString("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	l.frame(frameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // every stream's window is shut
	return l, nil
}

func (l *rawLink) frame(kind, flags byte, stream uint32, payload []byte) {
	head := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], kind, flags)
	l.Write(binary.BigEndian.AppendUint32(head, stream))
	l.Write(payload)
}

func (l *rawLink) data(stream uint32, payload []byte) {
	for ; len(payload) > maxFrameBytes; payload = payload[maxFrameBytes:] {
		l.frame(frameData, 0, stream, payload[:maxFrameBytes])
	}
	l.frame(frameData, 0, stream, payload)
}

// call sends a call's headers, and gives its stream.
func (l *rawLink) call(method, path string, flags byte) uint32 {
	var block []byte
	for i, text := range []string{":method", method, ":scheme", "https", ":path", path, "authorization", "Bearer " + l.token} {
		if i%2 == 0 {
			block = append(block, 0)
		}
		if len(text) < 127 {
			block = append(block, byte(len(text)))
		} else {
			block = binary.AppendUvarint(append(block, 127), uint64(len(text)-127))
		}
		block = append(block, text...)
	}
	stream, kind := l.nextStream, byte(frameHeaders)
	l.nextStream += 2
	for ; len(block) > maxFrameBytes; block, kind, flags = block[maxFrameBytes:], frameContinuation, 0 {
		l.frame(kind, flags, stream, block[:maxFrameBytes])
	}
	l.frame(kind, flags|endHeaders, stream, block)
	return stream
}

// awaitResponse sends what has been written, and reads up to the next response's headers.
func (l *rawLink) awaitResponse() error {
	err := l.Flush()
	for head := make([]byte, 9); err == nil && head[3] != frameHeaders; {
		if _, err = io.ReadFull(l.conn, head); err == nil {
			_, err = io.CopyN(io.Discard, l.conn, int64(binary.BigEndian.Uint32(head)>>8))
		}
	}
	return err
}
