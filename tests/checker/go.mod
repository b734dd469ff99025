module lockstep/checker

// The version that Debian 12 ships, so that its package is enough.
go 1.19

require (
	github.com/anishathalye/porcupine v1.3.1
	golang.org/x/net v0.35.0
	google.golang.org/protobuf v1.33.0
)

require golang.org/x/text v0.22.0 // indirect
