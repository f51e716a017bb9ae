// A server in stock Go, which is static. Each line that it is sent is answered with the next number.
package main

import (
	"bufio"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
)

var count atomic.Int64

// Go turns the fault into a panic, by changing the registers in its handler.
func fault() (recovered bool) {
	defer func() { recovered = recover() != nil }()
	var nothing *int
	return *nothing == 0
}

func serve(client net.Conn) {
	defer client.Close()
	for lines := bufio.NewScanner(client); lines.Scan() && fault(); {
		number := count.Add(1)
		if number%16 == 0 {
			runtime.GC()
		}
		fmt.Fprintln(client, number)
	}
}

func main() {
	listener, failure := net.Listen("tcp", ":8583")
	for failure == nil {
		var client net.Conn
		if client, failure = listener.Accept(); failure == nil {
			go serve(client)
		}
	}
	panic(failure)
}
