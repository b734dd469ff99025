// Command follow ENDPOINTS CURSOR PREFIX prints the feed as JSON, for tests/end-to-end/test_feed.py.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	lockstep "lockstep.invalid/lockstep.git/clients/go"
)

func main() {
	ctx, out := context.Background(), json.NewEncoder(os.Stdout)
	client, err := lockstep.Connect(ctx, os.Args[1], lockstep.Config{})
	if err != nil {
		log.Fatal(err)
	}
	feed := client.Feed(os.Args[2], lockstep.FeedFilter{Prefixes: os.Args[3:]})
	for {
		page, err := feed.Next(ctx)
		if err != nil {
			log.Fatal(err)
		}
		for _, transaction := range page.Transactions {
			if err := out.Encode(transaction); err != nil {
				log.Fatal(err)
			}
		}
	}
}
