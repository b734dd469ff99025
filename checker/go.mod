module lockstep/checker

// The version that Debian 12 ships, so that its package is enough.
go 1.19

require github.com/anishathalye/porcupine v1.3.1
