// The two kinds of request id in docs/api.md.

package load

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"
)

func (l *Load) hearLogTime(header http.Header) {
	heard, _ := strconv.ParseUint(header.Get("Lockstep-Log-Time-Ms"), 10, 64)
	for known := l.logTimeMs.Load(); known < heard && !l.logTimeMs.CompareAndSwap(known, heard); {
		known = l.logTimeMs.Load()
	}
}

// newID usually takes the tag of one of the request's keys, and sometimes brings in a partition.
// Half of the ids are dated.
func (c *client) newID(key string) string {
	id := fmt.Sprint(c.load.name, "-", c.load.unique())
	if !c.chance(25) {
		id = key[:strings.Index(key, "}")+1] + id
	}
	if date := c.load.logTimeMs.Load(); c.chance(50) && date > 0 {
		id += fmt.Sprintf("@t%012x%024x", date, c.Uint64())
		id += fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(id)))
	}
	return id
}
