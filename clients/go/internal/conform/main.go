// Conform runs the shared cases through the Go client. clients/README.md describes its lines.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"reflect"
	"sort"
	"strings"
	"sync"
	"time"

	lockstep "lockstep.invalid/lockstep.git/clients/go"
)

type object = map[string]any

type request struct {
	Op, ID, Key, Procedure, Name, File  string
	SavedOnly                           bool `json:"saved_only"`
	TimeoutMs                           int  `json:"timeout_ms"`
	MaxAgeMs                            int  `json:"max_age_ms"`
	Keys, Prefixes, Args, Reads, Writes []string
	ReadPrefixes                        []string `json:"read_prefixes"`
	WritePrefixes                       []string `json:"write_prefixes"`
	Deposits                            []string
	Ranges                              []lockstep.Range
	Prefix                              string
	Until                               [][2]string
	Cursor                              string
	Count                               int
	Discover                            bool
	Checks, Mutations                   [][3]json.RawMessage
}

func main() {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	in.DisallowUnknownFields()
	client, err := lockstep.Connect(context.Background(), os.Args[1], lockstep.Config{})
	if err != nil {
		check(out.Encode(object{"error": err.Error()}))
		return
	}
	check(out.Encode(object{}))
	for {
		var requests []request
		if err = in.Decode(&requests); err == io.EOF {
			client.Close()
			return
		}
		check(err)
		answers := make([]object, len(requests))
		var running sync.WaitGroup
		for i := range requests {
			running.Add(1)
			go func(i int) {
				defer running.Done()
				answers[i] = run(client, requests[i])
			}(i)
		}
		running.Wait()
		check(out.Encode(answers))
	}
}

func run(client *lockstep.Client, r request) object {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
	defer cancel()
	switch {
	case r.Op == "deploy":
		code, err := os.ReadFile(r.File)
		check(err)
		module, err := client.Deploy(ctx, r.Name, code)
		return unless(err, object{"status": "committed", "version": module.Version})
	case r.Op == "delete_prefix":
		deleted, err := client.DeletePrefix(ctx, r.Key)
		return unless(err, object{"status": "committed", "deleted": deleted})
	case r.Op == "new_id":
		return object{"status": "committed", "id": client.NewID(r.Key)}
	case r.Op == "feed":
		fed, feed := 0, client.Feed(r.Cursor, lockstep.FeedFilter{})
		for fed < r.Count {
			page, err := feed.Next(ctx)
			if err != nil {
				return unless(err, nil)
			}
			fed += len(page.Transactions)
		}
		return object{"status": "committed", "fed": fed}
	case r.Op == "follow":
		return follow(client, r)
	case r.Op == "look_up":
		found, err := client.LookUp(ctx, r.ID)
		answer := object{"status": "committed", "found": nil}
		if found != nil && found.Aborted != nil {
			answer["found"] = unless(found.Aborted, nil)
		} else if found != nil {
			answer["found"] = committed(found.Committed)
		}
		return unless(err, answer)
	case r.SavedOnly:
		_, err := client.Save(ctx, r.operation(), options(r.ID)...)
		return unless(err, object{"status": "saved"})
	}
	result, err := client.Execute(ctx, r.operation(), options(r.ID)...)
	if err != nil {
		return unless(err, nil)
	}
	return committed(result)
}

type view struct {
	watch *lockstep.Watch
	rows  map[string][]byte
}

var views sync.Map

func follow(client *lockstep.Client, r request) object {
	known, exists := views.Load(r.Prefix)
	if !exists {
		known = view{client.Watch(r.Prefix), map[string][]byte{}}
		views.Store(r.Prefix, known)
	}
	for it, before := known.(view), []any{}; ; {
		update, err := it.watch.Next(context.Background())
		if err != nil {
			return unless(err, nil)
		}
		update.ApplyTo(it.rows)
		rows := [][2]string{}
		for key, value := range it.rows {
			rows = append(rows, [2]string{key, string(value)})
		}
		sort.Slice(rows, func(a, b int) bool { return rows[a][0] < rows[b][0] })
		switch {
		case update.Stale:
			before = append(before, "stale")
		case reflect.DeepEqual(rows, r.Until):
			return object{"status": "committed", "before": before}
		default:
			before = append(before, rows)
		}
	}
}

func (r request) operation() lockstep.Operation {
	switch r.Op {
	case "read":
		maxAge := time.Duration(r.MaxAgeMs) * time.Millisecond
		return lockstep.Read{Keys: r.Keys, Prefixes: r.Prefixes, Ranges: r.Ranges, MaxAge: maxAge}
	case "call":
		return lockstep.Call{
			Procedure: r.Procedure, Args: r.Args, Discover: r.Discover, Reads: r.Reads, Writes: r.Writes,
			ReadPrefixes: r.ReadPrefixes, WritePrefixes: r.WritePrefixes, Deposits: r.Deposits, Ranges: r.Ranges,
		}
	}
	var update lockstep.Update
	for _, step := range r.Checks {
		verb, key, value, n := parts(step)
		update.Checks = append(update.Checks, map[string]lockstep.Check{
			"exists": lockstep.Exists(key), "absent": lockstep.Absent(key), "equals": lockstep.Equals(key, value),
			"at_least": lockstep.AtLeast(key, n), "at_most": lockstep.AtMost(key, n),
		}[verb])
	}
	for _, step := range r.Mutations {
		verb, key, value, n := parts(step)
		update.Mutations = append(update.Mutations, map[string]lockstep.Mutation{
			"put": lockstep.Put(key, value), "delete": lockstep.Delete(key), "add": lockstep.Add(key, n),
			"deposit": lockstep.Deposit(key, n), "delete_first": lockstep.DeleteFirst(key, uint32(n)),
		}[verb])
	}
	return update
}

func parts(step [3]json.RawMessage) (verb, key string, value []byte, n int64) {
	var text string
	check(json.Unmarshal(step[0], &verb))
	check(json.Unmarshal(step[1], &key))
	if strings.HasPrefix(string(step[2]), `"`) {
		check(json.Unmarshal(step[2], &text))
	} else if step[2] != nil {
		check(json.Unmarshal(step[2], &n))
	}
	return verb, key, []byte(text), n
}

func committed(c *lockstep.Committed) object {
	rows := [][2]string{}
	for _, row := range c.Rows {
		rows = append(rows, [2]string{row.Key, string(row.Value)})
	}
	at := []any{c.Position.Epoch, c.Position.Index}
	return object{"status": "committed", "position": at, "result": string(c.Result), "rows": rows, "age_ms": c.Age.Milliseconds()}
}

func unless(err error, answer object) object {
	var e *lockstep.Error
	if !errors.As(err, &e) {
		check(err)
		return answer
	}
	return object{
		"status": e.Status.Error(), "position": []any{e.Position.Epoch, e.Position.Index},
		"code": e.Code, "message": e.Message, "retryable": e.Retryable, "id": e.ID,
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func options(id string) []lockstep.Option {
	if id == "" {
		return nil
	}
	return []lockstep.Option{lockstep.WithID(id)}
}
