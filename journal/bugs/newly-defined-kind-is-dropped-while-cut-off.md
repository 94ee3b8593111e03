# A kind that one change both defined and gave to a device was lost at a cut-off gateway

- **Found by:** A model, on 0.3.1, as a limit of `added-kind-of-a-device-is-dropped-while-cut-off.md`.
- **How it showed:** A device sent CO2 beside its listed kinds, as JSON. One `apply` defined the kind and listed it during
  an outage. The messages were acknowledged, and those readings never counted. By HTTP, a known kind was lost too.
- **Cause:** Until the gateway hears of the kind, its field looks like any other, such as a battery's voltage. HTTP held
  nothing, since a 422 names unknown sensors, but an unlisted field gets 202.
- **Fix:** A message with any number that could be a kind is held too, by both inputs. These have a queue of their own, so
  they crowd out no added sensor, and only a kind that the device has gained is taken from them.
- **Cost:** Devices that send such fields take up to 8 MiB more of memory in an outage, and as much of the disk. The queue
  is saved every 10 s and at a stop, so that no acknowledgement waits for a second sync.
- **Test:** `tests/gateway/test_inputs.py::test_a_kind_that_a_device_gains_while_its_gateway_is_cut_off_counts`, and
  `tests/gateway/test_terms.py::test_messages_with_a_batterys_voltage_crowd_out_no_added_sensor`.
