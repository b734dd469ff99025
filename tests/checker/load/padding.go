// Large values fill the logs and overflow the caches, but would also swamp the history. So a put
// of `~NAME` is sent with filler that follows from NAME, and a value that comes back with exactly
// that filler is recorded without it. Any other value is recorded whole, and fails the checks.

package load

import (
	"encoding/base64"
	"hash/crc32"
	"math/rand"
	"strings"

	. "lockstep/checker/history"
)

func pad(value string) string {
	filler := make([]byte, FillerBytes)
	rand.New(rand.NewSource(int64(crc32.ChecksumIEEE([]byte(value))))).Read(filler)
	return value + " " + base64.StdEncoding.EncodeToString(filler)
}

func padded(body Body) Body {
	body.Mutations = append([]Mutation(nil), body.Mutations...)
	for i, mutation := range body.Mutations {
		if mutation.Put != nil && strings.HasPrefix(*mutation.Put, "~") {
			body.Mutations[i].Put = Ptr(pad(*mutation.Put))
		}
	}
	return body
}

func unpadValue(value *string) {
	if value == nil || !strings.HasPrefix(*value, "~") {
		return
	}
	if name, _, _ := strings.Cut(*value, " "); pad(name) == *value {
		*value = name
	} else {
		*value = "damaged " + *value
	}
}

func unpad(answer *Answer) {
	for i := range answer.Rows {
		unpadValue(&answer.Rows[i].Value)
	}
	if answer.Found != nil {
		unpad(answer.Found)
	}
}
