// The project has no host, and .invalid is reserved so that nobody can own it. ../README.md says how to get the module.
module lockstep.invalid/lockstep.git/clients/go

// The Go of Debian 12, and the newest gRPC that builds with it. Programs may require later ones.
go 1.19

require (
	github.com/zeebo/xxh3 v1.0.2
	google.golang.org/grpc v1.64.1
	google.golang.org/protobuf v1.34.1
)

require (
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
	golang.org/x/net v0.26.0 // indirect
	golang.org/x/sys v0.21.0 // indirect
	golang.org/x/text v0.16.0 // indirect
	google.golang.org/genproto/googleapis/rpc v0.0.0-20240318140521-94a12d6c2237 // indirect
)
