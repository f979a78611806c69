// A delay line for kernels without netem: `delay HOLD`, with a tap device as its standard input.
//
// It writes each IPv4 frame back to the device once it has held it for so long, in the order of arrival. It wakes every
// 100 µs, as a network card that moderates its interrupts does, and passes about 70,000 frames a second in a virtual machine.
package main

import (
	"bytes"
	"log"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	tick = 100 * time.Microsecond
	tap  = 0
)

var (
	// The address that drills/chaos/delay.py gives the device.
	tapAddress = []byte{2, 0, 0, 0, 0, 1}
	ipv4       = []byte{8, 0}
)

type heldFrame struct {
	due   time.Time
	bytes []byte
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: delay HOLD, such as 420us")
	}
	hold, err := time.ParseDuration(os.Args[1])
	must(err)
	runtime.LockOSThread()
	must(syscall.SetNonblock(tap, true))
	syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 1, 0)

	var line []heldFrame
	scratch := make([]byte, 1<<17)
	for {
		began := time.Now()
		for {
			size, err := syscall.Read(tap, scratch)
			if err == syscall.EAGAIN {
				break
			}
			must(err)
			if bytes.Equal(scratch[12:14], ipv4) {
				copy(scratch, tapAddress)
				line = append(line, heldFrame{began.Add(hold - tick/2), bytes.Clone(scratch[:size])})
			}
		}
		for ; len(line) > 0 && time.Until(line[0].due) <= 0; line = line[1:] {
			_, err := syscall.Write(tap, line[0].bytes)
			must(err)
		}
		if rest := tick - time.Since(began); rest > 0 {
			pause := syscall.NsecToTimespec(rest.Nanoseconds())
			syscall.Nanosleep(&pause, nil)
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
