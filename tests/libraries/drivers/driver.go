// The driver for go-redis 9. ../README.md says what a driver does.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

var (
	ctx       = context.Background()
	way, name = os.Args[1], os.Args[2]
	counter   = "{" + name + "}:counter"
	client    = connect()
)

func connect() redis.UniversalClient {
	milliseconds, _ := strconv.Atoi(os.Args[3])
	options := &redis.UniversalOptions{ReadTimeout: time.Duration(milliseconds) * time.Millisecond}
	if milliseconds > 0 {
		options.MaxRetries = -1
	}
	for _, port := range os.Args[4:] {
		options.Addrs = append(options.Addrs, "127.0.0.1:"+port)
	}
	if way == "sentinel" {
		options.MasterName = "lockstep"
	}
	return redis.NewUniversalClient(options) // Several addresses and no master name make it a cluster client.
}

func swap(attempt string) (string, error) {
	err := client.Watch(ctx, func(tx *redis.Tx) error {
		value, err := tx.Get(ctx, counter).Int()
		if err != nil && err != redis.Nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
		_, err = tx.TxPipelined(ctx, func(commands redis.Pipeliner) error {
			commands.Set(ctx, counter, value+1, 0)
			commands.RPush(ctx, "{"+name+"}:swaps", fmt.Sprintf("%s=%d", attempt, value+1))
			return nil
		})
		return err
	}, counter)
	if errors.Is(err, redis.TxFailedErr) {
		return "discarded", nil
	}
	return "done", err
}

func pipeline(attempt string) (string, error) {
	commands := client.Pipeline()
	for key := 0; key < 5; key++ {
		commands.HIncrBy(ctx, fmt.Sprintf("%s:increments:%d", name, key), attempt, 1)
	}
	_, err := commands.Exec(ctx)
	return "done", err
}

func scan(string) (string, error) {
	var total atomic.Int64
	count := func(ctx context.Context, node *redis.Client) error {
		keys := node.Scan(ctx, 0, "scanned:*", 1000).Iterator()
		for keys.Next(ctx) {
			total.Add(1)
		}
		return keys.Err()
	}
	var err error
	if cluster, ok := client.(*redis.ClusterClient); ok {
		err = cluster.ForEachMaster(ctx, count)
	} else {
		err = count(ctx, client.(*redis.Client))
	}
	return fmt.Sprint("done ", total.Load()), err
}

func publish(attempt string) (string, error) {
	return "done", client.Publish(ctx, name, strings.TrimPrefix(attempt, "publish-")).Err()
}

func repeat(worker string, pause time.Duration, job func(string) (string, error)) {
	fmt.Println(worker, 0, "started")
	for number := 1; ; number++ {
		if outcome, err := job(fmt.Sprintf("%s-%d", worker, number)); err == nil {
			fmt.Println(worker, number, outcome)
		} else {
			fmt.Printf("%s %d failed %.100q\n", worker, number, err.Error())
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Duration(rand.Int63n(int64(2 * pause))))
	}
}

func main() {
	logging.Disable()
	for worker := 0; worker < 4; worker++ {
		go repeat(fmt.Sprint("swap", worker), 10*time.Millisecond, swap)
	}
	for worker := 0; worker < 2; worker++ {
		go repeat(fmt.Sprint("pipeline", worker), 20*time.Millisecond, pipeline)
	}
	go repeat("scan", 200*time.Millisecond, scan)
	go repeat("publish", 50*time.Millisecond, publish)
	fmt.Println("listen 0 started")
	for message := range client.Subscribe(ctx, name).Channel() {
		fmt.Println("listen", message.Payload, "done")
	}
}
