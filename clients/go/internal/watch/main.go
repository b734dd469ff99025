// Command watch ENDPOINTS PREFIX... prints each watch's rows after every update, for tests/end-to-end/test_watches.py.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	lockstep "lockstep.invalid/lockstep.git/clients/go"
)

type view struct {
	Prefix string            `json:"prefix"`
	Epoch  uint64            `json:"epoch"`
	Fresh  bool              `json:"fresh"`
	Stale  bool              `json:"stale"`
	Rows   map[string]string `json:"view"`
}

func main() {
	client, err := lockstep.Connect(context.Background(), os.Args[1], lockstep.Config{})
	if err != nil {
		log.Fatal(err)
	}
	views, out := make(chan view), json.NewEncoder(os.Stdout)
	for _, prefix := range os.Args[2:] {
		go follow(client, prefix, views)
	}
	for it := range views {
		if err := out.Encode(it); err != nil {
			log.Fatal(err)
		}
	}
}

func follow(client *lockstep.Client, prefix string, views chan<- view) {
	watch, rows := client.Watch(prefix), map[string][]byte{}
	defer watch.Close()
	for {
		update, err := watch.Next(context.Background())
		if err != nil {
			log.Fatal(err)
		}
		update.ApplyTo(rows)
		text := map[string]string{}
		for key, value := range rows {
			text[key] = string(value)
		}
		views <- view{prefix, update.Epoch, update.Fresh, update.Stale, text}
	}
}
