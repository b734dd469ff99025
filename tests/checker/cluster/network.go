// The network between nodes, as a proxy that needs no privileges.
//
// Each node's cluster file gives it its own address for each peer, so the proxy knows both ends of
// every connection. A cut holds bytes back, as TCP does when its packets are dropped. When it ends
// they arrive late, unless the connections are reset first.

package cluster

import (
	"net"
	"sync"
	"time"
)

// A link is one direction between two nodes, whichever of them dialled.
type link struct{ from, to *Node }

type Network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	cut         map[link]bool
	delay       map[link]time.Duration
	connections map[net.Conn]link // by the link whose bytes are written to them
	hindered    int
	listeners   []net.Listener
}

func newNetwork() *Network {
	n := &Network{cut: map[link]bool{}, delay: map[link]time.Duration{}, connections: map[net.Conn]link{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// Cut stops all that one node sends to another.
func (n *Network) Cut(from, to *Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cut[link{from, to}] = true
}

// Delay holds back each piece that one node sends to another.
func (n *Network) Delay(from, to *Node, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.delay[link{from, to}] = delay
}

// Hindered counts the pieces that were ever held back, which shows that a fault met traffic.
func (n *Network) Hindered() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hindered
}

// Heal ends all cuts and delays. With reset, the bytes that cuts held back are lost.
func (n *Network) Heal(reset bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection, l := range n.connections {
		if reset && n.cut[l] {
			connection.Close()
		}
	}
	n.cut, n.delay = map[link]bool{}, map[link]time.Duration{}
	n.changed.Broadcast()
}

func (n *Network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.Heal(true)
}

func (n *Network) listen(from, to *Node) error {
	listener, err := net.Listen("tcp", to.peerAddressFor(from))
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.join(caller, from, to)
		}
	}()
	return nil
}

func (n *Network) join(caller net.Conn, from, to *Node) {
	callee, err := net.DialTimeout("tcp", to.peerAddressFor(to), time.Second)
	if err != nil {
		caller.Close()
		return
	}
	go n.carry(callee, caller, link{to, from})
	n.carry(caller, callee, link{from, to})
}

func (n *Network) carry(source, sink net.Conn, l link) {
	n.mutex.Lock()
	n.connections[sink] = l
	n.mutex.Unlock()
	for buffer := make([]byte, 64<<10); ; {
		size, readErr := source.Read(buffer)
		time.Sleep(n.admit(l))
		if _, err := sink.Write(buffer[:size]); err != nil || readErr != nil {
			break
		}
	}
	source.Close()
	sink.Close()
	n.mutex.Lock()
	delete(n.connections, sink)
	n.mutex.Unlock()
}

// admit waits for the link to be whole, and returns its delay.
func (n *Network) admit(l link) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.cut[l] || n.delay[l] > 0 {
		n.hindered++
	}
	for n.cut[l] {
		n.changed.Wait()
	}
	return n.delay[l]
}
