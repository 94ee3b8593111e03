# Late data took the room for a fire out of a district's bound

- **Found by:** A model tester.
- **How it showed:** A district fell silent, a fire started in it, and then all but the devices in the fire sent what they had stored. 18 of 20 revised bounds missed.
- **Cause:** A revision shrank the hole's whole curve with the everyday error of the sensors that were left.
- **Fix:** A hole stores its `room` apart (block format 8). A revision shrinks that only to what one event could add to the remaining sensors.
- **Cost:** 48 bytes a hole before compression, and wider revised bounds while many sensors stay silent. The remaining sensors' own bounds are not revised, so those in the fire can still miss.
- **Test:** `test_a_revised_district_keeps_room_for_a_fire_on_its_last_silent_devices`.
