// Reaching nodes: TLS, the token, and finding the cluster from any of them.

package lockstep

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	describeTimeout = 5 * time.Second
	maxMessageBytes = 32 << 20
	// Some editors begin a file with it.
	byteOrderMark = "\uFEFF"
)

// Config says how to reach a cluster. What is left empty comes from the environment.
type Config struct {
	// CA is the path of the cluster's CA certificate, and turns TLS on. Default: $LOCKSTEP_CA.
	CA string
	// Token is sent with every call, and never without TLS. Default: $LOCKSTEP_TOKEN.
	Token string
	// Zone is "0", "1" or "2". Reads with a MaxAge go first to the replicas there. Default:
	// $LOCKSTEP_ZONE, or else a random one.
	Zone string
}

type dialer func(address string, more ...grpc.DialOption) (*grpc.ClientConn, error)

func (config Config) dialer(endpoints string) (dialer, error) {
	if config.CA == "" {
		config.CA = os.Getenv("LOCKSTEP_CA")
	}
	if config.Token == "" {
		config.Token = os.Getenv("LOCKSTEP_TOKEN")
	}
	if config.CA == "" && strings.Contains(endpoints, "https://") {
		return nil, errors.New("lockstep: an https:// endpoint needs the cluster's CA: set LOCKSTEP_CA")
	}
	transport := insecure.NewCredentials()
	if config.CA != "" {
		first, err := readCA(config.CA)
		if err != nil {
			return nil, err
		}
		transport = currentCA{first, config.CA}
	}

	reconnect := backoff.DefaultConfig
	reconnect.BaseDelay, reconnect.MaxDelay = 100*time.Millisecond, 500*time.Millisecond
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		// The variables for web proxies are not meant for a database, and the other clients ignore them.
		grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: 3 * time.Second}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	}
	if token := strings.TrimSpace(strings.TrimPrefix(config.Token, byteOrderMark)); token != "" && config.CA != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(token)))
	}
	return func(address string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address, append(more, options...)...)
	}, nil
}

// PEM is ASCII. Other bytes are byte order marks, or the zeros of UTF-16.
var notPEM = regexp.MustCompile(`[^\n -~]`)

func readCA(path string) (credentials.TransportCredentials, error) {
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("lockstep: cannot read the CA certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(notPEM.ReplaceAll(pem, nil)) {
		return nil, fmt.Errorf("lockstep: %s is not a certificate in PEM", path)
	}
	return credentials.NewTLS(&tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}), nil
}

// currentCA trusts what the file holds at each handshake, or what it first held if it cannot be read.
type currentCA struct {
	credentials.TransportCredentials
	path string
}

func (ca currentCA) ClientHandshake(ctx context.Context, host string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	current, err := readCA(ca.path)
	if err != nil {
		current = ca.TransportCredentials
	}
	return current.ClientHandshake(ctx, host, conn)
}

func (ca currentCA) Clone() credentials.TransportCredentials { return ca }

type bearer string

func (token bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(token)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }

// bare drops the scheme of a URL, since TLS follows from the CA alone.
func bare(endpoint string) string {
	if _, rest, isURL := strings.Cut(endpoint, "://"); isURL {
		endpoint = rest
	}
	return strings.TrimSuffix(strings.TrimSpace(endpoint), "/")
}

// describe asks all the endpoints at once, and believes the first to answer. It also gives that one.
func describe(ctx context.Context, endpoints string, dial dialer) (*pb.Cluster, string, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	type reply struct {
		cluster *pb.Cluster
		address string
		err     error
	}
	addresses := strings.Split(endpoints, ",")
	replies := make(chan reply, len(addresses))
	for _, address := range addresses {
		go func(address string) {
			address = bare(address)
			if _, _, err := net.SplitHostPort(address); err != nil {
				replies <- reply{nil, address, fmt.Errorf("`%s` is not HOST:PORT", address)}
				return
			}
			conn, err := dial(address)
			if err != nil {
				replies <- reply{nil, address, err}
				return
			}
			defer conn.Close()
			cluster, err := pb.NewLockstepClient(conn).Describe(ctx, &pb.DescribeRequest{})
			replies <- reply{cluster, address, err}
		}(address)
	}
	var why *pb.Answer
	for range addresses {
		reply := <-replies
		if reply.err == nil {
			return reply.cluster, reply.address, nil
		}
		if why.GetStatus() != pb.Status_STATUS_REFUSED {
			why = answerFor(reply.err, nil)
		}
	}
	if why.Status != pb.Status_STATUS_REFUSED {
		message := fmt.Sprintf("cannot reach a cluster at %s: %s", endpoints, why.Reason.Message)
		why = verdict(pb.Status_STATUS_REFUSED, "unreachable", message, true)
	}
	return nil, "", failure(why, nil)
}
